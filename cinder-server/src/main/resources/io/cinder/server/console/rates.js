// Plots cluster-wide push rates and latencies from the differences between two readings of each node's counters.

import { fetchJson } from './api.js';
import { TimeChart } from './chart.js';
import { createBadge, createTable, formatNumber, getElement } from './dom.js';

const pushChart = new TimeChart(getElement('push-chart'), [
  { name: 'Committed', className: 'accent' },
  { name: 'Deduplicated', className: 'secondary' },
  { name: 'Other', className: 'failure' },
]);
const throughputChart = new TimeChart(getElement('throughput-chart'), [{ name: 'Pushes', className: 'accent' }]);
const latencyChart = new TimeChart(getElement('latency-chart'), [
  { name: 'p50', className: 'secondary' },
  { name: 'p99', className: 'accent' },
]);
const outcomeTotals = new Map();
let previous = null;

export async function refreshRates() {
  const { responsesByNodeName } = await fetchJson('/api/push_statistics');
  const current = { nodes: responsesByNodeName, time: performance.now() / 1000 };
  if (previous !== null) {
    plotIncrease(sumIncreases(previous.nodes, current.nodes), current.time - previous.time);
  }
  previous = current;
  const rows = [...outcomeTotals]
    .filter(([, count]) => count > 0)
    .sort(([, left], [, right]) => right - left)
    .map(([outcome, count]) => [createBadge(outcome), formatNumber(count)]);
  getElement('outcomes').replaceChildren(createTable(['Outcome', 'Pushes'], rows, 'No pushes yet.'));
}

function plotIncrease({ outcomes, durations, loadedBytes }, elapsedSeconds) {
  outcomes.forEach((count, outcome) => addCount(outcomeTotals, outcome, count));
  const loadedCount = (outcomes.get('LOADED') ?? 0) + (outcomes.get('PREPARED') ?? 0);
  const duplicateCount = outcomes.get('DUPLICATE') ?? 0;
  const otherCount = sumCounts(outcomes) - loadedCount - duplicateCount;
  pushChart.addSample([loadedCount, duplicateCount, otherCount].map((count) => count / elapsedSeconds));
  throughputChart.addSample([loadedBytes / 1e6 / elapsedSeconds]);
  latencyChart.addSample([0.5, 0.99].map((quantile) => estimateQuantileMillis(durations, quantile)));
}

/** Skips a node that restarted or missed a reading, because its increase is unknown. */
function sumIncreases(previousNodes, currentNodes) {
  const increase = { outcomes: new Map(), durations: new Map(), loadedBytes: 0 };
  for (const [name, after] of Object.entries(currentNodes)) {
    const before = previousNodes[name];
    if (before?.incarnation === after.incarnation) {
      increase.loadedBytes += after.loadedBytes - before.loadedBytes;
      Object.entries(after.pushesByOutcome).forEach(([outcome, count]) =>
        addCount(increase.outcomes, outcome, count - (before.pushesByOutcome[outcome] ?? 0)));
      after.durationBuckets.forEach(({ upperBoundSeconds, count }, index) =>
        addCount(increase.durations, Number(upperBoundSeconds), count - before.durationBuckets[index].count));
    }
  }
  return increase;
}

/** Interpolates within a bucket, as Prometheus's histogram_quantile does. Returns null without observations. */
function estimateQuantileMillis(countsByUpperBound, quantile) {
  let rank = quantile * sumCounts(countsByUpperBound);
  let lowerBound = 0;
  for (const [upperBound, count] of countsByUpperBound) {
    if (count > 0 && rank <= count) {
      return 1000 * (lowerBound + (Number.isFinite(upperBound) ? ((upperBound - lowerBound) * rank) / count : 0));
    }
    rank -= count;
    lowerBound = upperBound;
  }
  return null;
}

function addCount(counts, key, count) {
  counts.set(key, (counts.get(key) ?? 0) + count);
}

function sumCounts(counts) {
  return [...counts.values()].reduce((sum, count) => sum + count, 0);
}
