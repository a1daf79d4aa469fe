// What the map shows: a tile for each worker, a cell for each range, and a stream for each move. Nothing here has a place yet.

import { sum } from './format.js';
import { heatOf } from './palette.js';

/** Below these, a mean is noise: a job that is 20 records behind should not glow. */
const LEAST_MEAN = { events_per_second: 1, lag: 5000, bytes: 1 };

const partitionOf = (name) => Number.parseInt(name.slice(1), 10);
const inKeyOrder = (a, b) => partitionOf(a.name) - partitionOf(b.name) || (a.name < b.name ? -1 : Number(a.name > b.name));

/** Ids are ordered as the command line does, with w2 before w10. */
export const byName = (a, b) => a.id.length - b.id.length || (a.id < b.id ? -1 : 1);

/** How much of a range is on its owner's disk, from 0 to 1. The last part is whatever comes besides its runs. */
export function landedShare({ phase, move }) {
  if (phase === 'settled') return 1;
  return phase === 'landing' && move?.bytes ? Math.min(0.99, move.bytes_landed / move.bytes) : 0;
}

/**
 * A cell's kind is `owned`, `frozen` for an old owner's copy, or `planned` for where a previewed move would end.
 *
 * @param measure the figure of a range that its colour shows
 */
export function modelOf(scene, measure, preview) {
  const ranges = scene.workers.flatMap((worker) => worker.ranges);
  const mean = Math.max(LEAST_MEAN[measure], sum(ranges, (range) => range[measure]) / (ranges.length || 1));
  const tiles = scene.workers.toSorted(byName).map((worker) => ({
    id: worker.id,
    worker,
    cells: worker.ranges.map((range) => ({
      key: `${worker.id} ${range.range}`,
      name: range.range,
      kind: 'owned',
      range,
      heat: heatOf(Math.max(0, range[measure]), mean),
      level: landedShare(range),
    })),
  }));
  const byId = new Map(tiles.filter((tile) => tile.worker.role !== 'failed').map((tile) => [tile.id, tile]));
  const streams = preview ? addPreview(preview, tiles, byId) : addFrozenCopies(scene, tiles, byId);
  tiles.forEach((tile) => tile.cells.sort(inKeyOrder));
  return { tiles, streams, mean };
}

/** Emptied copies stay until the plan is over, so that cells do not shift while one watches. */
function addFrozenCopies(scene, tiles, byId) {
  const streams = [];
  const moved = tiles.flatMap((tile) => tile.cells.filter((cell) => cell.range.move).map((cell) => [tile, cell]));
  for (const [tile, cell] of scene.plan.moving_ranges > 0 ? moved : []) {
    const source = byId.get(cell.range.move.from);
    // A spare of that name is a new life of a worker that failed, and has nothing.
    if (source && source !== tile && source.worker.role !== 'spare') {
      const copy = { ...cell, key: `${source.id} ${cell.name}`, kind: 'frozen', level: 1 - cell.level, to: tile.id };
      source.cells.push(copy);
      if (cell.level < 1) streams.push({ from: copy, to: cell, workers: [source.id, tile.id] });
    }
  }
  return streams;
}

function addPreview(preview, tiles, byId) {
  const streams = [];
  for (const move of preview.moves.filter((each) => each.from !== each.to)) {
    if (!byId.has(move.to)) {
      const worker = { id: move.to, role: 'not joined', ranges: [] };
      byId.set(move.to, tiles[tiles.push({ id: move.to, worker, cells: [] }) - 1]);
    }
    const owned = byId.get(move.from)?.cells.filter((cell) => cell.kind === 'owned') ?? [];
    const from = owned.findLast((cell) => partitionOf(cell.name) === partitionOf(move.range) && overlap(cell.name, move.range));
    const to = { key: `plan ${move.to} ${move.range}`, name: move.range, kind: 'planned', move, heat: 0, level: 0 };
    byId.get(move.to).cells.push(to);
    if (from) {
      from.departs = true;
      streams.push({ from, to, workers: [move.from, move.to], planned: true });
    }
  }
  return streams;
}

/** Names of parts of a partition end in two hexadecimal bounds of equal length, which compare as text. */
function overlap(one, other) {
  const [a, b] = [one, other].map((name) => name.split(':')[1]?.split('-') ?? ['', 'g']);
  return a[0] < b[1] && b[0] < a[1];
}
