// Reads one key's view, or one of its states by name, as any client would.

import { reasonOf, request } from './api.js';
import { byId } from './dom.js';

const KEYS = '/v1/keys/';
const LONGEST_VIEW = 20_000;
const MOST_ENTRIES = 50;

let latest = 0;

byId('lookup').onsubmit = (event) => {
  event.preventDefault();
  const key = byId('lookup-key').value;
  lookUp(key, KEYS + encodeURIComponent(key), '?typed=true');
};

export async function lookUp(key, path, query = '') {
  const mine = ++latest;
  byId('lookup-key').value = key;
  show({ note: 'Asking its owner…' });
  const state = byId('lookup-state').value.trim();
  const reading = state ? readState(state, path.slice(KEYS.length)) : readView(path + query);
  const answer = await reading.catch((error) => ({ note: `Could not read it: ${error.message}` }));
  if (mine === latest) show(answer);
}

async function readState(name, encodedKey) {
  const response = await request(`/v1/state?name=${encodeURIComponent(name)}&limit=${MOST_ENTRIES}&key=${encodedKey}`);
  if (!response.ok) throw new Error(await reasonOf(response));
  return { note: `Committed state, up to ${MOST_ENTRIES} entries.`, view: indented((await response.text()).slice(0, LONGEST_VIEW)) };
}

async function readView(path) {
  const response = await request(path);
  const epoch = response.headers.get('Tidewater-Epoch');
  if (!epoch) throw new Error(await reasonOf(response));
  const position = `in epoch e${epoch}, before offset ${response.headers.get('Tidewater-Offset')}`;
  if (!response.ok) return { note: `The job has no state for this key, ${position}.` };
  return { note: `Committed ${position}.`, view: indented((await response.text()).slice(0, LONGEST_VIEW)) };
}

/** Numbers keep their own digits: a 64-bit total would be rounded on its way through JavaScript. */
function indented(text) {
  try {
    const exact = (_, value, { source }) => (typeof value === 'number' ? JSON.rawJSON(source) : value);
    return JSON.stringify(JSON.parse(text, exact), null, 2);
  } catch {
    return text;
  }
}

function show({ note, view = '' }) {
  byId('lookup-note').textContent = note;
  byId('lookup-view').textContent = view;
  byId('lookup-view').hidden = !view;
}
