// The newest savepoints. Listing them reads the store, so it is done seldom, and never holds up the rest of the page.

import { call } from './api.js';
import { byId, fillTable } from './dom.js';
import { bytes, moment, plural } from './format.js';

const REFETCH_MILLIS = 60_000;
const MOST_ROWS = 10;

let fetchedMillis = -Infinity;

export function showSavepoints({ now_millis: now }) {
  if (now - fetchedMillis < REFETCH_MILLIS) return;
  fetchedMillis = now;
  call('/v1/savepoints').then(
    ({ savepoints }) => show(savepoints.slice(-MOST_ROWS).reverse(), noteOn(savepoints.length), now),
    (error) => show([], `Cannot list them: ${error.message}.`, now),
  );
}

function noteOn(total) {
  if (total === 0) return 'None.';
  return total > MOST_ROWS ? `The newest of ${plural(total, 'savepoint')}.` : '';
}

function show(savepoints, note, now) {
  fillTable(byId('savepoints'), [
    { title: 'Savepoint', kind: 'prose', text: (it) => (it.label ? `${it.id} (${it.label})` : it.id) },
    { title: 'Taken', text: (it) => (it.taken ? moment(Date.parse(it.taken), now) : '–') },
    {
      title: 'Status',
      kind: 'prose',
      text: (it) => (it.problem ? `${it.status}: ${it.problem}` : it.status),
      tone: (it) => (it.problem ? 'bad' : ''),
    },
    { title: 'Size', kind: 'number', text: (it) => bytes(it.bytes) },
  ], savepoints, note);
}
