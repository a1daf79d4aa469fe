// Says what is under the pointer.

import { byId, setText } from './dom.js';
import { bytes, count, duration, plural } from './format.js';

const OFFSET_PIXELS = 14;

export function showTooltip(pointer, tile, cell) {
  const tooltip = byId('tooltip');
  tooltip.hidden = !tile;
  if (!tile) return;
  setText(tooltip, (cell ? aboutCell(cell, tile.id) : aboutWorker(tile.worker)).filter(Boolean).join('\n'));
  const fitsRight = pointer.x + OFFSET_PIXELS + tooltip.offsetWidth < byId('map').clientWidth;
  tooltip.style.left = `${fitsRight ? pointer.x + OFFSET_PIXELS : Math.max(0, pointer.x - OFFSET_PIXELS - tooltip.offsetWidth)}px`;
  tooltip.style.top = `${pointer.y + OFFSET_PIXELS}px`;
}

function aboutWorker(worker) {
  return [
    `${worker.id}, ${worker.role}`,
    worker.ranges.length > 0 && `${plural(worker.ranges.length, 'range')} · ${count(worker.events_per_second)} events/s`,
    worker.p99_millis >= 0 && `p99 ${duration(worker.p99_millis)}`,
  ];
}

function aboutCell({ kind, name, range, move, to }, id) {
  if (kind === 'planned') return [`${name} would go to ${id}`, `${bytes(move.bytes)} from ${move.from ?? 'the store'}`];
  if (kind === 'frozen') return [`${name}, frozen on ${id}`, `${to} owns it now.`, aboutMove(range)];
  return [
    `${name} e${range.epoch} on ${id}`,
    `${count(range.events_per_second)} events/s · ${bytes(range.bytes)} · lag ${count(range.lag)}`,
    aboutMove(range),
    range.problem,
  ];
}

function aboutMove({ phase, move }) {
  if (phase === 'waiting') return `Waiting for ${move?.from || 'its last owner'} to let go`;
  if (phase === 'settled' || !move) return '';
  return `${bytes(move.bytes_landed)} of ${bytes(move.bytes)} landed${move.from && `, last owned by ${move.from}`}`;
}
