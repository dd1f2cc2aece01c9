// Lists the recent queries by user, by statement and by materialized view.

import { fetchJson, queryObjects } from './api.js';
import { createBadge, createNote, createTable, formatBytes, formatNumber } from './dom.js';

const PERIOD_TEXT = 'the last five to ten minutes';

let activity = null;

/** Starts the request whose response the other functions show. */
export function refreshActivity() {
  activity = fetchJson('/api/query_activity');
  return activity.catch(() => null);
}

export async function listQueryUsers() {
  const { totalsByUser, unreachableNodeNames } = await activity;
  const rows = Object.entries(totalsByUser)
    .sort(([, left], [, right]) => right.cpuNanos - left.cpuNanos)
    .map(([name, totals]) => [name, formatNumber(totals.queryCount), formatNumber(totals.refusedCount), formatSeconds(totals.cpuNanos)]);
  return [...describePeriod(rows, unreachableNodeNames), createTable(['User', 'Queries', 'Refused', 'CPU'], rows, `No query in ${PERIOD_TEXT}.`)];
}

export async function listQueryStatements() {
  const { statements, unreachableNodeNames } = await activity;
  const rows = statements.map(({ userName, databaseName, text, totals }) => [
    text,
    userName,
    databaseName,
    ...[totals.queryCount, totals.refusedCount, totals.failedCount].map(formatNumber),
    formatSeconds(totals.cpuNanos),
    ...[totals.cpuNanos, totals.elapsedNanos].map((nanos) => `${formatNumber(nanos / 1e6 / totals.queryCount)} ms`),
  ]);
  const headings = ['Statement', 'User', 'Database', 'Queries', 'Refused', 'Failed', 'CPU', 'CPU each', 'Time each'];
  return [...describePeriod(rows, unreachableNodeNames), createTable(headings, rows, `No query in ${PERIOD_TEXT}.`)];
}

export async function listViews(database) {
  const views = await queryObjects(database, 'SHOW MATERIALIZED VIEWS');
  const uses = (await activity?.catch(() => null))?.views ?? [];
  const rows = views.map((view) => {
    const use = uses.find(({ databaseName, tableName, name }) =>
      databaseName === database && tableName === view.TableName && name === view.Name);
    return [view.Name, view.TableName, createBadge(view.State), formatBytes(view.DataBytes), use ? formatNumber(use.queryCount) : 'unknown', view.Query];
  });
  const headings = ['Name', 'Table', 'State', 'Size', 'Queries', 'Definition'];
  return [...describePeriod(rows, []), createTable(headings, rows, 'This database has no materialized views that you may see.')];
}

function describePeriod(rows, unreachableNodeNames) {
  const omission = unreachableNodeNames.length === 0 ? '' : `, without ${unreachableNodeNames.join(', ')}`;
  return rows.length === 0 && omission === '' ? [] : [createNote(`Queries of ${PERIOD_TEXT}${omission}`)];
}

function formatSeconds(nanos) {
  return `${formatNumber(nanos / 1e9)} s`;
}
