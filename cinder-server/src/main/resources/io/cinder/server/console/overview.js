// Shows the figures of the cluster and of its nodes.

import { createBadge, createElement, createTable, formatNumber, setContent } from './dom.js';

export function showCluster({ leader, coordinators, nodes, laggingReplicaCount, maxSegmentsPerReplica }) {
  const formatAliveCount = (members) =>
    `${members.filter((member) => member.state === 'ALIVE').length} of ${members.length}`;
  const isHealthy = (node) => node.state === 'ALIVE' && node.laggingReplicaCount === 0;
  const figures = [
    ['Coordinator leader', leader],
    ['Coordinators alive', formatAliveCount(coordinators)],
    ['Nodes alive', formatAliveCount(nodes)],
    ['Replicas', formatNumber(nodes.reduce((sum, node) => sum + node.replicaCount, 0))],
    ['Lagging replicas', formatNumber(laggingReplicaCount)],
    ['Most segments in a replica', formatNumber(maxSegmentsPerReplica)],
  ];
  setContent('summary', figures.map(([name, value]) =>
    createElement('div', 'card', createElement('dt', '', name), createElement('dd', '', value))));

  nodes.sort((left, right) =>
    isHealthy(left) - isHealthy(right) || left.name.localeCompare(right.name, 'en', { numeric: true }));
  const headings = ['Name', 'State', 'Address', 'Rack', 'Replicas', 'Lagging', 'Most segments', 'Free disk'];
  setContent('nodes', [createTable(headings, nodes.map(formatNode), 'No node has registered.')]);
}

function formatNode(node) {
  return [
    node.name,
    createBadge(node.state),
    `${node.host}:${node.httpPort}`,
    node.rack,
    ...[node.replicaCount, node.laggingReplicaCount, node.maxSegmentsPerReplica].map(formatNumber),
    `${formatNumber(node.usableBytes / 1e9)} of ${formatNumber(node.capacityBytes / 1e9)} GB`,
  ];
}
