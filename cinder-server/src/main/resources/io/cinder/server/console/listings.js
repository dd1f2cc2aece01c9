// Lists the tables, loads and load jobs of one database.

import { formatPrefixPattern, MAX_ROW_COUNT, queryObjects, quoteString } from './api.js';
import { createBadge, createElement, createNote, createTable, formatBytes, formatNumber } from './dom.js';

const MAX_LOAD_COUNT = 50;

export async function listTables(database, prefix) {
  const tables = await queryObjects(database, `SHOW DATA LIKE ${formatPrefixPattern(prefix)} LIMIT ${MAX_ROW_COUNT}`);
  // The figures are NULL until an upgrade is finalized.
  const rows = tables.map(({ TableName, RowCount, DataSize, Size }) => [
    TableName,
    ...(RowCount === null ? [null, null, null] : [formatNumber(RowCount), formatBytes(DataSize), formatBytes(Size)]),
  ]);
  return [createTable(['Name', 'Loaded rows', 'Size', 'With replicas'], rows, 'No tables.')];
}

/** The history has no index by state, so `scanLimit` bounds the coordinator's work. */
export async function listLoads(database, { prefix, failedOnly, scanLimit }) {
  const attempts = await queryObjects(database, `
    SELECT * FROM (SELECT * FROM information_schema.loads LIMIT ${scanLimit}) AS newest
    WHERE db_name = ${quoteString(database)} AND COALESCE(label, '') LIKE ${formatPrefixPattern(prefix)}
      ${failedOnly ? "AND (state = 'ABORTED' OR rejected_rows > 0)" : ''}
    ORDER BY txn_id DESC LIMIT ${MAX_LOAD_COUNT}`);
  const countText = attempts.length === MAX_LOAD_COUNT ? `The newest ${MAX_LOAD_COUNT}` : attempts.length;
  return [
    createNote(`${countText} found among the last ${formatNumber(scanLimit)} attempts in your databases`),
    createAttemptTable(attempts, ''),
  ];
}

/** An attempt is COMMITTED, not VISIBLE, because the history does not know whether its rows still exist. */
export function createAttemptTable(attempts, emptyText) {
  const rows = attempts.map((attempt) => [
    attempt.LABEL ?? '',
    createBadge(attempt.STATE === 'VISIBLE' ? 'COMMITTED' : attempt.STATE),
    attempt.TABLE_NAME ?? '(dropped)',
    attempt.TXN_ID,
    attempt.USER_NAME,
    attempt.NODE_NAME,
    attempt.BEGIN_TIME.split('.')[0],
    attempt.LOADED_ROWS === null ? (attempt.ERROR_MSG ?? '') : describeRows(attempt.LOADED_ROWS, attempt.REJECTED_ROWS),
  ]);
  const headings = ['Label', 'State', 'Table', 'Transaction', 'User', 'Node', 'Began (UTC)', 'Result'];
  return createTable(headings, rows, emptyText);
}

export async function listFileLoads(database) {
  const jobs = await queryObjects(database, `SHOW LOAD ORDER BY JobId DESC LIMIT ${MAX_LOAD_COUNT}`);
  const rows = jobs.map((job) => {
    const { LoadedRows, FilteredRows, FirstRejectedRow } = JSON.parse(job.JobDetails);
    const result = job.ErrorMsg ?? describeRows(LoadedRows, FilteredRows, FirstRejectedRow);
    return [job.Label, createBadge(job.State), job.Progress, result];
  });
  return [createTable(['Label', 'State', 'Progress', 'Result'], rows, 'This database has no file loads.')];
}

function describeRows(loadedCount, rejectedCount, firstRejection) {
  const description = createElement('span', '', `${formatNumber(loadedCount)} rows loaded`);
  if (rejectedCount > 0) {
    const rejected = createElement('strong', 'warning', `${formatNumber(rejectedCount)} rejected`);
    description.append(', ', rejected, firstRejection ? `. The first: ${firstRejection}` : '');
  }
  return description;
}

export async function listRoutineLoads(database) {
  const rows = (await queryObjects(database, 'SHOW ROUTINE LOAD')).map(formatRoutineLoad);
  const headings = ['Name', 'State', 'Partitions', 'Lag in offsets', 'Reason'];
  return [createTable(headings, rows, 'This database has no routine loads.')];
}

function formatRoutineLoad(job) {
  // Lag is NULL while the brokers do not answer.
  const totalLag =
    job.Lag && formatNumber(Object.values(JSON.parse(job.Lag)).reduce((sum, lag) => sum + Number(lag), 0));
  const partitionCount = Object.keys(JSON.parse(job.Progress)).length;
  return [job.Name, createBadge(job.State), partitionCount, totalLag, job.ReasonOfStateChanged ?? ''];
}
