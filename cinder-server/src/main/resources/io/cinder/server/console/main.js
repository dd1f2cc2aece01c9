// Connects the forms, and refreshes the page while a user is signed in.

import { executeSql, fetchJson, MAX_ROW_COUNT, setCredentials } from './api.js';
import { createNote, createTable, formatNumber, getElement, renderContent } from './dom.js';
import { describeLabel } from './labels.js';
import { refreshCluster, refreshJobs } from './overview.js';
import { refreshRates } from './rates.js';

const REFRESH_INTERVAL_MILLIS = 2000;
const databaseSelect = getElement('database');

/** The last statement that made a change, with its result, until the user edits the text. */
let completedWrite = null;

/** Ignores a submission while the previous one runs. */
function handleForm(formId, resultId, createContent) {
  let running = false;
  getElement(formId).addEventListener('submit', async (event) => {
    event.preventDefault();
    if (!running) {
      running = true;
      getElement(resultId).replaceChildren(createNote('Waiting for the server…'));
      await renderContent(resultId, createContent);
      running = false;
    }
  });
}

async function signIn() {
  setCredentials(getElement('user').value, getElement('password').value);
  await fetchJson('/api/push_statistics');
  getElement('login-form').hidden = true;
  getElement('console').hidden = false;
  getElement('database-field').hidden = false;
  refreshPage();
  return [];
}

async function refreshPage() {
  const outcomes = await Promise.allSettled([
    refreshCluster(),
    refreshRates(),
    refreshDatabases().then(() => refreshJobs(databaseSelect.value)),
  ]);
  const failure = outcomes.find((outcome) => outcome.status === 'rejected');
  getElement('refresh-error').textContent = failure ? `The figures are outdated: ${failure.reason.message}` : '';
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

/** Replaces the options only when they differ, because that closes an open list. */
async function refreshDatabases() {
  const names = (await executeSql('', "SHOW DATABASES WHERE `Database` != 'information_schema'")).rows.flat();
  const selectedName = databaseSelect.value;
  // A dropped database stays selected, because the next statement would otherwise run in another one.
  if (selectedName && !names.includes(selectedName)) {
    names.push(selectedName);
  }
  if (names.join() !== [...databaseSelect.options].map((option) => option.value).join()) {
    databaseSelect.replaceChildren(...names.map((name) => new Option(name, name, false, name === selectedName)));
  }
}

/** Does not repeat a change, because an INSERT can finish between the two clicks of a double click. */
async function runStatement() {
  const database = databaseSelect.value;
  const sql = getElement('sql').value;
  if (completedWrite?.database === database && completedWrite.sql === sql) {
    return [completedWrite.note, createNote('This statement has already run. Edit it to run it again.')];
  }
  const startMillis = performance.now();
  const { columns, rows, affectedRows, message } = await executeSql(database, sql);
  const duration = `${formatNumber(performance.now() - startMillis)} ms`;
  if (columns.length === 0) {
    const note = createNote(`${formatNumber(affectedRows)} rows affected in ${duration}. ${message ?? ''}`);
    completedWrite = { database, sql, note };
    return [note];
  }
  const limitNote = rows.length === MAX_ROW_COUNT ? ', the most that the console shows' : '';
  return [
    createNote(`${formatNumber(rows.length)} rows in ${duration}${limitNote}`),
    createTable(columns.map((column) => column.name), rows, ''),
  ];
}

handleForm('login-form', 'login-error', signIn);
handleForm('label-form', 'label-result', () => describeLabel(databaseSelect.value, getElement('label').value.trim()));
handleForm('sql-form', 'sql-result', runStatement);
getElement('sql').addEventListener('input', () => {
  completedWrite = null;
});
getElement('sql').addEventListener('keydown', (event) => {
  if (event.key === 'Enter' && (event.ctrlKey || event.metaKey)) {
    getElement('sql-form').requestSubmit();
  }
});
