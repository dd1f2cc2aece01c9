// Builds elements. Strings only ever become text nodes, so values from the cluster cannot inject markup.

const SUCCESS_STATES = ['ALIVE', 'VISIBLE', 'LOADED', 'FINISHED', 'RUNNING'];
const NEUTRAL_STATES = ['DUPLICATE', 'LOADING', 'PREPARE', 'PREPARED'];
const FAILURE_STATES = ['DEAD', 'ABORTED', 'CANCELLED', 'LABEL_CONFLICT'];

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

export function createNote(text) {
  return createElement('p', 'note', text);
}

export function createBadge(state) {
  const badge = createElement('span', 'badge', state);
  badge.classList.toggle('success', SUCCESS_STATES.includes(state));
  badge.classList.toggle('secondary', NEUTRAL_STATES.includes(state));
  badge.classList.toggle('failure', FAILURE_STATES.includes(state));
  return badge;
}

/** Returns a table of `rows`, whose cells are values or elements, or `emptyText` if there are no rows. */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const createRow = (tagName, cells) =>
    createElement('tr', '', ...cells.map((cell) => createElement(tagName, cell === null ? 'note' : '', cell ?? 'NULL')));
  return createElement('table', '', createRow('th', headings), ...rows.map((row) => createRow('td', row)));
}

/** Replaces the content of an element with the elements that `createContent` yields, or with its error. */
export async function renderContent(id, createContent) {
  try {
    getElement(id).replaceChildren(...(await createContent()));
  } catch (error) {
    getElement(id).replaceChildren(createElement('p', 'error', error.message));
  }
}

export function formatNumber(value) {
  return value.toLocaleString('en', value < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 });
}
