// Calls the HTTP API. The credentials stay in this module's memory, so reloading the page signs the user out.

/** The most rows that the page requests, because it renders all of them. */
export const MAX_ROW_COUNT = 1000;

let authorization = '';

export function setCredentials(user, password) {
  const bytes = new TextEncoder().encode(`${user}:${password}`);
  authorization = `Basic ${btoa(String.fromCharCode(...bytes))}`;
}

export async function fetchJson(target, options = {}) {
  // 'omit' keeps the browser from showing its own password dialog after a 401.
  const response = await fetch(target, { ...options, credentials: 'omit', headers: { authorization } });
  const body = JSON.parse(await response.text(), keepLargeInteger);
  if (!response.ok) {
    throw new Error(body.error.message);
  }
  return body;
}

export function executeSql(database, sql) {
  const parameters = new URLSearchParams({ database, sql_select_limit: MAX_ROW_COUNT });
  return fetchJson(`/api/sql?${parameters}`, { method: 'POST', body: sql });
}

/** Returns each row as an object keyed by column name. */
export async function queryObjects(database, sql) {
  const { columns, rows } = await executeSql(database, sql);
  return rows.map((row) => Object.fromEntries(row.map((value, index) => [columns[index].name, value])));
}

export function quoteString(text) {
  return `'${text.replaceAll('\\', '\\\\').replaceAll("'", "''")}'`;
}

/** A BIGINT beyond 2^53 stays text, because a JavaScript number would round it. */
function keepLargeInteger(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? context.source : value;
}
