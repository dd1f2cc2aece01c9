// Answers "what happened to this label?" from the label's state, its attempts and its rejected rows.

import { fetchJson, queryObjects, quoteString } from './api.js';
import { createBadge, createElement, createNote, createTable } from './dom.js';
import { createAttemptTable } from './listings.js';

const EXPLANATIONS = {
  VISIBLE: 'The batch is committed. A retry cannot load it again.',
  'DATA REMOVED': 'The batch was committed. Since then it was reverted, or its table was truncated or lost a partition, '
    + 'so its rows may be gone. A retry loads nothing: use a new label to load it again.',
  PREPARE: 'An attempt is running. None of its rows is visible yet.',
  PREPARED: 'The rows are stored, and wait for their client to commit.',
  ABORTED: 'No attempt has committed. The label is free, so the batch can be sent again.',
  UNKNOWN: 'No batch with this label is committed in this database, and no recent attempt began.',
};

export async function describeLabel(database, label) {
  const formatTarget = (name) => `/api/${encodeURIComponent(database)}/${name}?${new URLSearchParams({ label })}`;
  const { state, dataRemoved } = await fetchJson(formatTarget('get_load_state'));
  const [attempts, rejections] = await Promise.all([
    queryObjects(database, `
      SELECT * FROM information_schema.loads
      WHERE label = ${quoteString(label)} AND db_name = ${quoteString(database)} ORDER BY txn_id DESC`),
    fetchJson(formatTarget('rejected_rows')),
  ]);
  const shownState = dataRemoved ? 'DATA REMOVED' : state;
  return [
    createElement('p', '', createBadge(shownState), ' ', EXPLANATIONS[shownState] ?? ''),
    createAttemptTable(attempts, 'The load history has no attempt with this label.'),
    ...describeRejections(rejections),
  ];
}

function describeRejections({ attempts: [newest], unreachableNodes }) {
  const elements = [];
  if (newest !== undefined) {
    const rows = newest.rows.map(({ line, column, value, cause }) => [line, column, value, cause]);
    elements.push(
      createNote(`Rejected rows of transaction ${newest.txnId}: ${rows.length} of ${newest.rejectedRowCount}`),
      createTable(['Line', 'Column', 'Value', 'Cause'], rows));
  }
  if (unreachableNodes.length > 0) {
    elements.push(createNote(`These nodes did not report their rejected rows: ${unreachableNodes.join(', ')}`));
  }
  return elements;
}
