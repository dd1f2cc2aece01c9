// Lists tables, loads, load jobs and running statements.

import { formatPrefixPattern, MAX_ROW_COUNT, queryObjects } from './api.js';
import { createBadge, createElement, createNote, createTable, formatBytes, formatCount, formatNumber, getElement } from './dom.js';

const MAX_LOAD_COUNT = 50;
/** One further row shows that the list is incomplete. */
const MAX_TABLE_COUNT = MAX_ROW_COUNT - 1;
const POLLED_ATTEMPT_COUNT = 1000;
const SEARCHED_ATTEMPT_COUNT = 200000;

export async function listTables(database, prefix) {
  const tables = await queryObjects(database, `SHOW DATA LIKE ${formatPrefixPattern(prefix)} LIMIT ${MAX_ROW_COUNT}`);
  const rows = tables.map(({ TableName, RowCount, DataSize, Size }) => [
    TableName,
    RowCount === null ? createElement('span', 'note', 'not countable now') : formatNumber(RowCount),
    ...[DataSize, Size].map((sizeBytes) => (sizeBytes === null ? null : formatBytes(sizeBytes))),
  ]);
  const emptyText = prefix === '' ? 'No tables.' : `No table name starts with ${prefix}.`;
  const table = createTable(['Name', 'Loaded rows', 'Size', 'With replicas'], rows.slice(0, MAX_TABLE_COUNT), emptyText);
  return rows.length > MAX_TABLE_COUNT
    ? [createNote(`Only the first ${MAX_TABLE_COUNT} tables are shown. Enter a prefix to find others.`), table]
    : [table];
}

/**
 * @param search null, or an object that keeps the result of a search of older attempts, which is too costly to repeat
 */
export async function listLoads({ prefix, failedOnly, search }) {
  // The history has no index by state, so `scanLimit` bounds the coordinator's work.
  const readAttempts = (scanLimit) => queryObjects('', `
    SELECT * FROM (SELECT * FROM information_schema.loads LIMIT ${scanLimit}) AS newest
    WHERE COALESCE(label, '') LIKE ${formatPrefixPattern(prefix)}
      ${failedOnly ? "AND (state = 'ABORTED' OR rejected_rows > 0)" : ''}
    ORDER BY txn_id DESC LIMIT ${MAX_LOAD_COUNT}`);
  if (search === null) {
    return describeAttempts(await readAttempts(POLLED_ATTEMPT_COUNT), POLLED_ATTEMPT_COUNT, '');
  }
  search.attempts ??= readAttempts(SEARCHED_ATTEMPT_COUNT).catch((error) => {
    search.attempts = null;
    throw error;
  });
  const attemptsById = new Map(
    [...await search.attempts, ...await readAttempts(POLLED_ATTEMPT_COUNT)].map((attempt) => [attempt.TXN_ID, attempt]));
  const attempts = [...attemptsById.values()].sort((left, right) => right.TXN_ID - left.TXN_ID).slice(0, MAX_LOAD_COUNT);
  search.attempts = attempts;
  const remark = `. Only the last ${formatNumber(POLLED_ATTEMPT_COUNT)} are refreshed.`;
  return describeAttempts(attempts, SEARCHED_ATTEMPT_COUNT, remark);
}

function describeAttempts(attempts, scanLimit, remark) {
  const countText = attempts.length === MAX_LOAD_COUNT ? `The newest ${MAX_LOAD_COUNT}` : attempts.length;
  return [
    createNote(`${countText} found among the last ${formatNumber(scanLimit)} attempts in your databases${remark}`),
    createAttemptTable(attempts, ''),
  ];
}

/** An attempt is COMMITTED, not VISIBLE, because the history does not know whether its rows still exist. */
export function createAttemptTable(attempts, emptyText) {
  const rows = attempts.map((attempt) => [
    attempt.LABEL ?? '',
    createBadge(attempt.STATE === 'VISIBLE' ? 'COMMITTED' : attempt.STATE),
    `${attempt.DB_NAME ?? '(dropped)'}.${attempt.TABLE_NAME ?? '(dropped)'}`,
    attempt.TXN_ID,
    attempt.USER_NAME,
    attempt.NODE_NAME,
    attempt.BEGIN_TIME.split('.')[0],
    attempt.COMMIT_TIME?.split('.')[0] ?? '',
    attempt.LOADED_ROWS === null ? (attempt.ERROR_MSG ?? '') : describeRows('loaded', attempt.LOADED_ROWS, attempt.REJECTED_ROWS),
  ]);
  const headings = ['Label', 'State', 'Table', 'Transaction', 'User', 'Node', 'Began (UTC)', 'Committed (UTC)', 'Result'];
  return createTable(headings, rows, emptyText);
}

export async function listFileLoads(database) {
  const jobs = await queryObjects(database, `SHOW LOAD ORDER BY JobId DESC LIMIT ${MAX_LOAD_COUNT}`);
  const rows = jobs.map((job) => {
    const { LoadedRows, FilteredRows, FirstRejectedRow } = JSON.parse(job.JobDetails);
    const outcome = job.State === 'FINISHED' ? 'loaded' : 'written but not committed';
    const result = job.ErrorMsg ?? describeRows(outcome, LoadedRows, FilteredRows, FirstRejectedRow);
    return [job.Label, createBadge(job.State), job.CreateTime, job.State === 'CANCELLED' ? '' : job.Progress, result];
  });
  return [createTable(['Label', 'State', 'Began (UTC)', 'Progress', 'Result'], rows, 'This database has no file loads that you may see.')];
}

function describeRows(outcome, loadedCount, rejectedCount, firstRejection) {
  const description = createElement('span', '', `${formatCount(loadedCount, 'row')} ${outcome}`);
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

/** Hides its section in a cluster without standbys and sources. */
export async function listStandbys() {
  const rows = (await queryObjects('', 'SHOW STANDBY')).map((database) => [
    database.Database,
    createBadge(database.State),
    database.LagMs === null ? '' : `${formatNumber(database.LagMs / 1000)} s`,
    database.SourceTime?.split('.')[0] ?? '',
    database.Source ?? '',
    database.Error,
  ]);
  getElement('standby-section').hidden = rows.length === 0;
  return [createTable(['Database', 'State', 'Lag', 'Shows (UTC)', 'Source', 'Error'], rows, '')];
}

/** Totals the running statements by user, with the heaviest user first. Only an administrator sees those of others. */
export async function listStatements() {
  const sql = "SHOW PROCESSLIST WHERE Command = 'Query' ORDER BY CpuMs DESC";
  const sessions = (await queryObjects('', sql)).filter(({ Info }) => Info !== sql);
  const totals = [...Map.groupBy(sessions, ({ User }) => User)].map(([user, group]) => {
    const sumColumn = (name) => group.reduce((sum, session) => sum + session[name], 0);
    return { user, group, cpuMillis: sumColumn('CpuMs'), memoryBytes: sumColumn('MemoryBytes') };
  });
  const rows = totals.sort((left, right) => right.cpuMillis - left.cpuMillis).map(({ user, group, cpuMillis, memoryBytes }) => [
    user,
    formatNumber(group.length),
    `${formatNumber(Math.max(...group.map(({ Time }) => Time)))} s`,
    `${formatNumber(cpuMillis / 1000)} s`,
    formatBytes(memoryBytes),
    group[0].Id,
    group[0].Info,
  ]);
  const headings = ['User', 'Statements', 'Oldest', 'CPU', 'Memory', 'Heaviest ID', 'Heaviest statement'];
  return [createTable(headings, rows, 'No statement that you may see is running.')];
}
