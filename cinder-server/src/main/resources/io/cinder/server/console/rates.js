// Plots cluster-wide rates and latencies from the differences between two readings of counters. The coordinator leader
// counts the commits of all kinds of load, and each node counts its pushes and queries.

import { TimeChart } from './chart.js';
import { createBadge, createTable, formatCount, formatNumber, getElement, setContent } from './dom.js';

const commitChart = new TimeChart(getElement('commit-chart'), [{ name: 'Committed', className: 'accent' }]);
const throughputChart = new TimeChart(getElement('throughput-chart'), [{ name: 'Committed', className: 'accent' }]);
const QUANTILE_SERIES = [{ name: 'p50', className: 'secondary' }, { name: 'p99', className: 'accent' }];
const latencyChart = new TimeChart(getElement('latency-chart'), QUANTILE_SERIES);
const queryLatencyChart = new TimeChart(getElement('query-latency-chart'), QUANTILE_SERIES);
const queryChart = new TimeChart(getElement('query-chart'), [
  { name: 'Answered', className: 'secondary' },
  { name: 'Refused', className: 'accent' },
  { name: 'Failed', className: 'failure' },
]);
const outcomeTotals = new Map();
const commitTotals = { loadCount: 0, rowCount: 0 };
let previousCommits = null;
let previousNodes = {};

/** Leaves a gap if `commits` is null or the leader has changed, because the increase is then unknown. */
export function plotCommits(commits) {
  const current = commits && { ...commits, seconds: performance.now() / 1000 };
  const isComparable = current !== null && current.termStartMillis === previousCommits?.termStartMillis;
  const getCommitIncrease = (name) => (isComparable ? current[name] - previousCommits[name] : 0);
  const getRate = (name, unit) => (isComparable ? getCommitIncrease(name) / unit / getCommitIncrease('seconds') : null);
  commitChart.addSample([getRate('loadCount', 1)]);
  throughputChart.addSample([getRate('inputBytes', 1e6)]);
  commitTotals.loadCount += getCommitIncrease('loadCount');
  commitTotals.rowCount += getCommitIncrease('rowCount');
  getElement('commit-totals').textContent =
    `${formatCount(commitTotals.loadCount, 'load')}, ${formatCount(commitTotals.rowCount, 'row')} so far`;
  previousCommits = current ?? previousCommits;
}

export function plotNodeCounters(countersByNodeName) {
  const seconds = performance.now() / 1000;
  const currentNodes = Object.entries(countersByNodeName).map(([name, counters]) => [name, { ...counters, seconds }]);
  // The increase of a node that is new or has restarted is unknown.
  const readings = currentNodes
    .map(([name, after]) => ({ before: previousNodes[name], after }))
    .filter(({ before, after }) => before?.incarnation === after.incarnation);
  previousNodes = { ...previousNodes, ...Object.fromEntries(currentNodes) };
  plotQueries(readings);
  plotPushes(readings);
}

function plotQueries(readings) {
  const getRate = (outcome) => readings.reduce((sum, { before, after }) =>
    sum + getIncrease(before.queriesByOutcome, after.queriesByOutcome, outcome) / (after.seconds - before.seconds), 0);
  queryChart.addSample(['answered', 'refused', 'failed'].map((outcome) => (readings.length === 0 ? null : getRate(outcome))));
  queryLatencyChart.addSample(estimateQuantiles(readings, 'queryDurationBuckets'));
}

function plotPushes(readings) {
  latencyChart.addSample(estimateQuantiles(readings, 'durationBuckets'));
  for (const { before, after } of readings) {
    Object.keys(after.pushesByOutcome).forEach((outcome) =>
      addCount(outcomeTotals, outcome, getIncrease(before.pushesByOutcome, after.pushesByOutcome, outcome)));
  }
  const rows = [...outcomeTotals]
    .filter(([, count]) => count > 0)
    .sort(([, left], [, right]) => right - left)
    .map(([outcome, count]) => [createBadge(outcome), formatNumber(count)]);
  setContent('outcomes', [createTable(['Outcome', 'Pushes'], rows, 'No pushes yet.')]);
}

function getIncrease(countsBefore, countsAfter, outcome) {
  return (countsAfter[outcome] ?? 0) - (countsBefore[outcome] ?? 0);
}

/** Returns a value for each of `QUANTILE_SERIES`. */
function estimateQuantiles(readings, bucketsName) {
  const durations = new Map();
  for (const { before, after } of readings) {
    after[bucketsName].forEach(({ upperBoundSeconds, count }, index) =>
      addCount(durations, Number(upperBoundSeconds), count - before[bucketsName][index].count));
  }
  return [0.5, 0.99].map((quantile) => estimateQuantileMillis(durations, quantile));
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
