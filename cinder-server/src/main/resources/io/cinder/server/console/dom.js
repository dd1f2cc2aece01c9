// Builds elements. Strings only ever become text nodes, so values from the cluster cannot inject markup.

const SUCCESS_STATES = ['ALIVE', 'VISIBLE', 'COMMITTED', 'LOADED', 'FINISHED', 'RUNNING', 'COMPLETE', 'FOLLOWING'];
const NEUTRAL_STATES = ['DUPLICATE', 'LOADING', 'PREPARE', 'PREPARED', 'BUILDING', 'COPYING', 'SOURCE'];
const FAILURE_STATES = ['DEAD', 'ABORTED', 'CANCELLED', 'LABEL_CONFLICT', 'FAILING'];
/** Longer cells wrap. Shorter ones, such as times and numbers, stay on one line. */
const MAX_UNWRAPPED_LENGTH = 30;

const latestContentById = new Map();

let root = document;

export function getElement(id) {
  return root.getElementById(id);
}

/** Shows only `text`. Requests that are still running update the detached elements. */
export function replacePage(text) {
  root = document.createDocumentFragment();
  root.append(...document.body.children);
  document.body.append(createNote(text));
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
  const createRow = (tagName, cells) => createElement('tr', '', ...cells.map((cell) => createCell(tagName, cell)));
  return createElement('table', '', createRow('th', headings), ...rows.map((row) => createRow('td', row)));
}

function createCell(tagName, content) {
  const cell = createElement(tagName, content === null ? 'note' : '', content ?? 'NULL');
  cell.classList.toggle('wrapped', cell.textContent.length > MAX_UNWRAPPED_LENGTH);
  return cell;
}

/** Leaves equal content in place, so that a refresh keeps the user's selection. */
export function setContent(id, elements) {
  const container = getElement(id);
  const { childNodes } = container;
  if (elements.length !== childNodes.length || elements.some((next, index) => !next.isEqualNode(childNodes[index]))) {
    container.replaceChildren(...elements);
  }
}

/** Shows the elements that `createContent` yields, or its error, unless a later call for `id` has started. */
export async function renderContent(id, createContent) {
  const content = Promise.resolve().then(createContent).catch((error) => [createElement('p', 'error', error.message)]);
  latestContentById.set(id, content);
  const elements = await content;
  if (latestContentById.get(id) === content) {
    setContent(id, elements);
  }
}

export function formatBytes(byteCount) {
  const units = ['B', 'kB', 'MB', 'GB', 'TB', 'PB'];
  const exponent = Math.max(0, units.findLastIndex((_, index) => byteCount >= 1000 ** index));
  return `${formatNumber(byteCount / 1000 ** exponent)} ${units[exponent]}`;
}

export function formatNumber(value) {
  return value.toLocaleString('en', value < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 });
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? '' : 's'}`;
}
