// The table of workers. It shows the first few in any order, since nobody reads a thousand rows; a search finds the rest.

import { byId, fillTable } from './dom.js';
import { bytes, count, duration, percent, plural, sum } from './format.js';
import { byName, landedShare } from './map-model.js';

const MOST_ROWS = 10;
const ROLE_TONES = { spare: 'quiet', leaving: 'warm', failed: 'bad' };

const FIGURES = [
  { title: 'Ranges', of: (worker) => worker.ranges.length, format: count },
  { title: 'Events/s', of: (worker) => worker.events_per_second, format: count, hasBar: true },
  { title: 'p99', of: (worker) => worker.p99_millis, format: duration },
  { title: 'Behind', of: (worker) => worker.behind_millis, format: duration },
  { title: 'State', of: (worker) => sum(worker.ranges, (range) => range.bytes), format: bytes },
];

const RANGE_COLUMNS = [
  { title: 'Range', text: (range) => range.range },
  { title: 'Epoch', text: (range) => `e${range.epoch}` },
  { title: 'Landed', kind: 'number', text: (range) => percent(landedShare(range)) },
  { title: 'Events/s', kind: 'number', text: (range) => count(range.events_per_second) },
  { title: 'Lag', kind: 'number', text: (range) => count(range.lag) },
  { title: 'State', kind: 'number', text: (range) => bytes(range.bytes) },
];

let scene = null;
let order = null;

byId('filter').addEventListener('input', () => showWorkers(scene));

export function findWorker(id) {
  byId('filter').value = id;
  byId('filter').dispatchEvent(new Event('input'));
}

/** By a whole id, or else by part of an id, a role, or a range or partition that the worker owns. */
export function matchingWorkers({ workers }) {
  const text = byId('filter').value.trim();
  const named = workers.filter((worker) => worker.id === text);
  return named.length > 0 ? named : workers.filter((worker) => worker.id.includes(text) || worker.role === text
    || worker.ranges.some(({ range }) => range === text || range.startsWith(`${text}:`)));
}

export function showWorkers(latest) {
  scene = latest;
  if (!scene) return;
  const matching = matchingWorkers(scene).sort((a, b) => (order ? order.of(b) - order.of(a) : 0) || byName(a, b));
  const note = matching.length > MOST_ROWS ? `${MOST_ROWS} of ${plural(matching.length, 'worker')}. Sort by a column, or search.` : '';
  fillTable(byId('workers'), columns(), matching.slice(0, MOST_ROWS), matching.length > 0 ? note : 'None.');
  const chosen = matching.length === 1 && byId('filter').value;
  fillTable(byId('worker-ranges'), RANGE_COLUMNS, chosen ? matching[0].ranges : []);
}

function columns() {
  const sortable = (figure) => ({
    sorted: order === figure,
    onTitle: () => {
      order = figure;
      showWorkers(scene);
    },
  });
  return [
    { title: 'Worker', text: (worker) => worker.id, action: (worker) => () => findWorker(worker.id), ...sortable(null) },
    { title: 'Role', text: ({ role, stance }) => (stance === 'warm' ? role : `${role}, ${stance}`), tone: (worker) => ROLE_TONES[worker.role] },
    ...FIGURES.map((figure) => {
      const most = figure.hasBar && Math.max(...scene.workers.map(figure.of));
      return {
        title: figure.title,
        kind: 'number',
        text: (worker) => figure.format(figure.of(worker)),
        share: figure.hasBar && ((worker) => figure.of(worker) / most),
        ...sortable(figure),
      };
    }),
  ];
}
