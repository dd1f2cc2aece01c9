// Shows the nodes and the load jobs.

import { fetchJson, queryObjects } from './api.js';
import { createBadge, createElement, createTable, formatNumber, getElement, renderContent } from './dom.js';

const MAX_FILE_LOAD_COUNT = 20;

export async function refreshCluster() {
  const { leader, nodes, laggingReplicaCount, maxSegmentsPerReplica } = await fetchJson('/api/cluster');
  const isHealthy = (node) => node.state === 'ALIVE' && node.laggingReplicaCount === 0;
  const figures = [
    ['Coordinator leader', leader],
    ['Nodes alive', `${nodes.filter((node) => node.state === 'ALIVE').length} of ${nodes.length}`],
    ['Replicas', formatNumber(nodes.reduce((sum, node) => sum + node.replicaCount, 0))],
    ['Lagging replicas', formatNumber(laggingReplicaCount)],
    ['Most segments in a replica', formatNumber(maxSegmentsPerReplica)],
  ];
  getElement('summary').replaceChildren(...figures.map(([name, value]) =>
    createElement('div', 'card', createElement('dt', '', name), createElement('dd', '', value))));

  nodes.sort((left, right) =>
    isHealthy(left) - isHealthy(right) || left.name.localeCompare(right.name, 'en', { numeric: true }));
  const headings = ['Name', 'State', 'Address', 'Rack', 'Replicas', 'Lagging', 'Most segments', 'Free disk'];
  getElement('nodes').replaceChildren(createTable(headings, nodes.map(formatNode), 'No node has registered.'));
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

export function refreshJobs(database) {
  const listJobs = (sql) => (database === '' ? [] : queryObjects(database, sql));
  return Promise.all([
    renderContent('file-loads', async () => {
      const jobs = await listJobs(`SHOW LOAD ORDER BY JobId DESC LIMIT ${MAX_FILE_LOAD_COUNT}`);
      const rows = jobs.map((job) => [job.Label, createBadge(job.State), job.Progress, job.ErrorMsg ?? '']);
      return [createTable(['Label', 'State', 'Progress', 'Error'], rows, 'This database has no file loads.')];
    }),
    renderContent('routine-loads', async () => {
      const rows = (await listJobs('SHOW ROUTINE LOAD')).map(formatRoutineLoad);
      const headings = ['Name', 'State', 'Partitions', 'Lag in offsets', 'Reason'];
      return [createTable(headings, rows, 'This database has no routine loads.')];
    }),
  ]);
}

function formatRoutineLoad(job) {
  // Lag is NULL while the brokers do not answer.
  const totalLag =
    job.Lag && formatNumber(Object.values(JSON.parse(job.Lag)).reduce((sum, lag) => sum + Number(lag), 0));
  const partitionCount = Object.keys(JSON.parse(job.Progress)).length;
  return [job.Name, createBadge(job.State), partitionCount, totalLag, job.ReasonOfStateChanged ?? ''];
}
