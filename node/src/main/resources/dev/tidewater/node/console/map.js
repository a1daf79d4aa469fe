// The map of ranges: keeps what is drawn gliding towards the latest scene, and draws only while something changes.

import { byId, setText } from './dom.js';
import { bytes, count, plural } from './format.js';
import { layOut } from './map-layout.js';
import { modelOf } from './map-model.js';
import { paint } from './map-paint.js';
import { showTooltip } from './map-tooltip.js';
import { HOTTEST, rampGradient } from './palette.js';
import { findWorker, matchingWorkers } from './workers.js';

const GLIDE_MILLIS = { x: 120, y: 120, width: 120, height: 120, level: 300, heat: 400 };

/** Frames are spaced so that painting takes at most this share of the page's time, however large the job. */
const MOST_BUSY = 0.3;

const canvas = byId('map').querySelector('canvas');
const ctx = canvas.getContext('2d');
const stillness = matchMedia('(prefers-reduced-motion: reduce)');

let scene = null;
let preview = null;
let model = { tiles: [], streams: [] };
let found = null;
let pointer = null;
let height = 0;
let frameAsked = false;
let lastFrameMillis = 0;
let nextFrameMillis = 0;

byId('ramp').style.background = rampGradient;
byId('heat').onchange = rebuild;
byId('filter').addEventListener('input', rebuild);
new ResizeObserver(rebuild).observe(byId('ranges'));
canvas.onpointermove = (event) => point({ x: event.offsetX, y: event.offsetY });
canvas.onpointerleave = () => point(null);
canvas.onclick = () => findWorker(pointedTile()?.id ?? '');

export function showMap(latest) {
  scene = latest;
  rebuild();
}

/** Lays a dry run's moves over the map, or with null takes them off. */
export function showPreviewOnMap(dryRun) {
  preview = dryRun;
  rebuild();
}

function rebuild() {
  if (!scene) return;
  const before = new Map(cellsOf(model).map((cell) => [cell.key, cell.shown]));
  const measure = byId('heat').value;
  model = modelOf(scene, measure, preview);
  height = layOut(model.tiles, canvas.clientWidth);
  canvas.style.height = `${height}px`;
  for (const cell of cellsOf(model)) {
    cell.goal = { ...cell.box, level: cell.level, heat: cell.heat };
    cell.shown = before.get(cell.key) ?? { ...cell.goal };
  }
  found = byId('filter').value ? new Set(matchingWorkers(scene).map((worker) => worker.id)) : null;
  setText(byId('ramp-top'), `${(measure === 'bytes' ? bytes : count)(HOTTEST * model.mean)} or more`);
  canvas.ariaLabel = `${plural(scene.workers.length, 'worker')}, ${plural(scene.plan.moving_ranges, 'range')} moving`;
  point(pointer);
}

function cellsOf({ tiles }) {
  return tiles.flatMap((tile) => tile.cells);
}

function isPointedAt({ box }) {
  return pointer && pointer.x >= box.x && pointer.x < box.x + box.width && pointer.y >= box.y && pointer.y < box.y + box.height;
}

function pointedTile() {
  return model.tiles.find(isPointedAt);
}

function point(at) {
  pointer = at;
  const tile = pointedTile();
  showTooltip(pointer, tile, tile?.cells.find(isPointedAt));
  askForFrame();
}

/** The worker under the pointer if it is in a move, or else those that were searched for; with all that they trade state with. */
function focus() {
  const partnersOf = (ids) => model.streams.map((it) => it.workers).filter((ends) => ends.some((id) => ids.has(id))).flat();
  const partners = partnersOf(new Set([pointedTile()?.id]));
  return partners.length > 0 ? new Set(partners) : found && new Set([...found, ...partnersOf(found)]);
}

function askForFrame() {
  if (!frameAsked) requestAnimationFrame(frame);
  frameAsked = true;
}

function frame(millis) {
  frameAsked = false;
  if (millis < nextFrameMillis) return askForFrame();
  const start = performance.now();
  const gliding = glide(stillness.matches ? Infinity : Math.min(100, millis - lastFrameMillis));
  clear();
  paint(ctx, model, focus(), stillness.matches ? 0 : millis);
  lastFrameMillis = millis;
  nextFrameMillis = millis + (performance.now() - start) / MOST_BUSY;
  if (gliding || (scene.plan.moving_ranges > 0 && !stillness.matches)) askForFrame();
}

/** Returns whether anything has further to go. */
function glide(elapsedMillis) {
  let further = false;
  const cells = cellsOf(model);
  for (const [property, glideMillis] of Object.entries(GLIDE_MILLIS)) {
    const left = Math.exp(-elapsedMillis / glideMillis);
    for (const { shown, goal } of cells) {
      const distance = (shown[property] - goal[property]) * left;
      const arrived = Math.abs(distance) < 0.01;
      shown[property] = goal[property] + (arrived ? 0 : distance);
      further ||= !arrived;
    }
  }
  return further;
}

function clear() {
  const [pixelsWide, pixelsHigh] = [canvas.clientWidth, height].map((length) => Math.round(length * devicePixelRatio));
  if (canvas.width !== pixelsWide || canvas.height !== pixelsHigh) [canvas.width, canvas.height] = [pixelsWide, pixelsHigh];
  ctx.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  ctx.clearRect(0, 0, canvas.clientWidth, height);
}
