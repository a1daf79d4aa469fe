// A rescale in two steps: a dry run shown on the map, and then the command.

import { call } from './api.js';
import { byId, fillTable } from './dom.js';
import { bytes, plural } from './format.js';
import { showPreviewOnMap } from './map.js';

const MOST_ROWS = 500;

const MOVE_COLUMNS = [
  { title: 'Range', text: (move) => move.range },
  { title: 'From', text: (move) => move.from ?? 'nobody' },
  { title: 'To', text: (move) => move.to },
  { title: 'State', kind: 'number', text: (move) => bytes(move.bytes) },
];

let plan = null;

byId('preview-cancel').onclick = close;
byId('rescale').onsubmit = async (event) => {
  event.preventDefault();
  const workers = byId('rescale-workers').valueAsNumber;
  try {
    const preview = await call('/v1/rescale', { workers, dry_run: true });
    show(describe(preview), preview);
    byId('preview-confirm').textContent = `Rescale to ${workers}`;
    byId('preview-confirm').onclick = () => rescale(workers);
  } catch (error) {
    show(`There is no preview: ${error.message}`, null);
  }
};

/** A new plan makes a preview out of date. */
export function followPlan(scene) {
  if (scene.plan.number !== plan) {
    plan = scene.plan.number;
    if (document.activeElement !== byId('rescale-workers')) byId('rescale-workers').value = scene.wanted_workers || '';
    close();
  }
}

async function rescale(workers) {
  byId('preview-confirm').disabled = true;
  try {
    await call('/v1/rescale', { workers });
    close();
  } catch (error) {
    show(`The rescale was not confirmed: ${error.message}. If it took effect after all, a new plan will show here.`, null);
  }
}

function describe({ workers, missing_workers: missing, moved_ranges: ranges, moved_bytes: moved }) {
  const effect = ranges > 0 ? `${plural(ranges, 'range')} and ${bytes(moved)} of state would move` : 'nothing would move';
  const shortfall = missing > 0 ? ` ${plural(missing, 'worker')} ${missing === 1 ? 'has' : 'have'} yet to join: the job grows as they do.` : '';
  return `On ${plural(workers, 'worker')}, ${effect}.${shortfall} The plan is made afresh from the load when you confirm, and may pick other ranges.`;
}

function show(text, preview) {
  const moves = preview?.moves ?? [];
  byId('preview').hidden = false;
  byId('preview-text').textContent = text;
  byId('preview-confirm').hidden = !preview;
  byId('preview-confirm').disabled = false;
  byId('preview-details').hidden = moves.length === 0;
  fillTable(byId('preview-moves'), MOVE_COLUMNS, moves.slice(0, MOST_ROWS),
    moves.length > MOST_ROWS ? `${MOST_ROWS} of ${plural(moves.length, 'move')}; 'tidewater rescale --dry-run --json' lists all.` : '');
  showPreviewOnMap(preview);
}

function close() {
  byId('preview').hidden = true;
  showPreviewOnMap(null);
}
