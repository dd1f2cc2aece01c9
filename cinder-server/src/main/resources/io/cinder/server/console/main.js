// Connects the forms, and refreshes the page while a user is signed in.

import { executeSql, fetchJson, signIn, signOut, takeSignOutReason } from './api.js';
import { createNote, getElement, renderContent, setContent } from './dom.js';
import { showHealth, showOutage } from './health.js';
import { describeLabel } from './labels.js';
import { listFileLoads, listLoads, listRoutineLoads, listStandbys, listStatements, listTables } from './listings.js';
import { showCluster } from './overview.js';
import { listQueryStatements, listQueryUsers, listViews, refreshActivity } from './queries.js';
import { plotCommits, plotNodeCounters } from './rates.js';
import { submitStatement } from './sql.js';

const STATUS_INTERVAL_MILLIS = 2000;
/** Outlasts an election. With the interval, it bounds the time for which the page can miss an outage. */
const STATUS_WARNING_MILLIS = 2000;
const LISTING_INTERVAL_MILLIS = 5000;

const databaseSelect = getElement('database');
let searchedLabel = '';
/** See `listLoads`. */
let search = null;

/** What depends on the selected database, by element ID. */
const DATABASE_LISTINGS = {
  'tables': (database) => listTables(database, getText('table-prefix')),
  'label-result': (database) => (searchedLabel === '' ? [] : describeLabel(database, searchedLabel)),
  'views': listViews,
  'file-loads': listFileLoads,
  'routine-loads': listRoutineLoads,
};
const LISTINGS = {
  'loads': () => listLoads({ prefix: getText('load-prefix'), failedOnly: getElement('failed-only').checked, search }),
  'standbys': listStandbys,
  'statements': listStatements,
  'query-users': listQueryUsers,
  'query-statements': listQueryStatements,
  ...DATABASE_LISTINGS,
};

function getText(id) {
  return getElement(id).value.trim();
}

async function openConsole() {
  await signIn(getElement('user').value, getElement('password').value);
  // The form can be submitted twice before the first response.
  if (!getElement('login-form').hidden) {
    getElement('login-form').hidden = true;
    getElement('login-form').reset();
    getElement('console').hidden = false;
    getElement('session').hidden = false;
    startPolling(refreshStatus, STATUS_INTERVAL_MILLIS);
    startPolling(refreshNodeCounters, STATUS_INTERVAL_MILLIS);
    startPolling(refreshListings, LISTING_INTERVAL_MILLIS);
  }
  return [];
}

function startPolling(refresh, intervalMillis) {
  refresh().finally(() => setTimeout(startPolling, intervalMillis, refresh, intervalMillis));
}

async function refreshStatus() {
  const timer = setTimeout(showOutage, STATUS_WARNING_MILLIS, 'This node or the coordinator leader does not answer');
  try {
    const status = await fetchJson('/api/cluster');
    showHealth(status);
    showCluster(status);
    plotCommits(status.commits ?? null);
  } catch (error) {
    showOutage(error.message);
    plotCommits(null);
  } finally {
    clearTimeout(timer);
  }
}

/** A failure leaves a gap in the plot, and `refreshStatus` reports its cause. */
async function refreshNodeCounters() {
  plotNodeCounters(await fetchJson('/api/push_statistics').then((body) => body.responsesByNodeName, () => ({})));
}

/** Sends one request at a time: a browser has six connections to a host, and the status must not wait for one. */
async function refreshListings() {
  await renderContent('database-error', () => refreshDatabases().then(() => []));
  await refreshActivity();
  for (const id of Object.keys(LISTINGS)) {
    await refreshListing(id);
  }
}

function refreshListing(id) {
  const database = databaseSelect.value;
  const lacksDatabase = database === '' && id in DATABASE_LISTINGS;
  return renderContent(id, () => (lacksDatabase ? [createNote('No database is selected.')] : LISTINGS[id](database)));
}

/** Removes the answer for the previous input at once. */
function reloadListing(id) {
  setContent(id, [createNote('Waiting for the server…')]);
  refreshListing(id);
}

function searchLoads(includesOlder) {
  search = includesOlder ? {} : null;
  reloadListing('loads');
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

function handleSubmit(formId, listener) {
  getElement(formId).addEventListener('submit', (event) => {
    event.preventDefault();
    listener();
  });
}

getElement('login-error').textContent = takeSignOutReason();
handleSubmit('login-form', () => renderContent('login-error', openConsole));
handleSubmit('load-form', () => searchLoads(true));
handleSubmit('label-form', () => {
  searchedLabel = getText('label');
  reloadListing('label-result');
});
handleSubmit('sql-form', () => submitStatement(databaseSelect.value).then(refreshListings));
getElement('sign-out').addEventListener('click', () => signOut(''));
getElement('table-prefix').addEventListener('input', () => reloadListing('tables'));
getElement('load-form').addEventListener('input', () => searchLoads(false));
databaseSelect.addEventListener('change', () => Object.keys(DATABASE_LISTINGS).forEach(reloadListing));
