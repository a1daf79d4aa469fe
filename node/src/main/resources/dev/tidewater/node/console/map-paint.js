// Paints one frame of the map. A range is a tank: full when it has landed, and filling from its old owner's until then.

import { bytes, count, duration, percent } from './format.js';
import { colour, font, heatColour } from './palette.js';

/** Below this size, round corners would cost time and not be seen. */
const ROUNDED_PIXELS = 14;
const MOST_STREAMS = 24;
const DROPS_PER_STREAM = 5;
const DROP_MILLIS = 2600;

const ROLE_COLOURS = { leaving: colour.warm, failed: colour.bad, 'not joined': colour.plan };

/** @param focus ids of the workers that are to stand out, if any are */
export function paint(ctx, { tiles, streams }, focus, millis) {
  const eachTile = (paintOne) => tiles.forEach((tile) => {
    ctx.globalAlpha = !focus || focus.has(tile.id) ? 1 : 0.3;
    paintOne(tile);
  });
  eachTile((tile) => {
    paintTile(ctx, tile);
    tile.cells.forEach((cell) => (tile.striped ? paintStripe(ctx, cell) : paintCell(ctx, cell, millis)));
  });
  const wanted = focus ? streams.filter((stream) => stream.workers.every((id) => focus.has(id))) : streams;
  // A thousand streams would hide the map. Those that are drawn are chosen by name, so that they do not flicker.
  const drawn = wanted.length <= MOST_STREAMS ? wanted : wanted.filter((it) => luckOf(it) * wanted.length < MOST_STREAMS);
  drawn.forEach((stream) => paintStream(ctx, stream, millis));
  eachTile((tile) => {
    paintEdge(ctx, tile);
    paintTitle(ctx, tile);
    tile.cells.forEach((cell) => paintLabels(ctx, cell));
  });
  ctx.globalAlpha = 1;
}

const isIdle = ({ role }) => role === 'spare' || role === 'not joined';

function paintTile(ctx, { worker, box }) {
  outline(ctx, box, 10);
  if (!isIdle(worker)) fill(ctx, colour.tile);
}

/** A held stripe is too thin to catch the eye, so its whole tile is ringed. */
function paintEdge(ctx, { worker, box, striped }) {
  const alarmed = worker.role === 'failed' || (striped && worker.ranges.some((range) => range.problem));
  if (worker.role === 'active' && !alarmed) return;
  outline(ctx, box, 10);
  if (alarmed) stroke(ctx, colour.bad, [], 3);
  else stroke(ctx, ROLE_COLOURS[worker.role] ?? colour.line, isIdle(worker) ? [5, 4] : [], striped ? 0.6 : 1);
}

function paintTitle(ctx, { worker, box, titleHeight, cells }) {
  if (titleHeight === 0) return;
  const roomy = titleHeight > 20;
  const [left, middle] = [box.x + (roomy ? 12 : 4), box.y + titleHeight / 2 + 1];
  const room = box.width - (roomy ? 24 : 8);
  let figures = worker.role;
  if (worker.role === 'active') figures = `${count(worker.events_per_second)}/s · p99 ${duration(worker.p99_millis)}`;
  ctx.font = font(12);
  const figuresWidth = roomy ? ctx.measureText(figures).width + 8 : 0;
  ctx.font = font(roomy ? 14 : 10, 600);
  write(ctx, fitted(ctx, worker.id, room - figuresWidth), left, middle, isIdle(worker) && !cells.length ? colour.quiet : colour.text);
  ctx.font = font(12);
  if (roomy) write(ctx, figures, left + room, middle, ROLE_COLOURS[worker.role] ?? colour.quiet, 'right');
}

/** There may be ten thousand of these in a frame, so they are plain rectangles. */
function paintStripe(ctx, { kind, range, departs, shown: { x, y, width, height, level, heat } }) {
  const band = (style, top, depth) => {
    ctx.fillStyle = style;
    ctx.fillRect(x, top, width, depth);
  };
  const surface = y + height * (1 - level);
  if (width === 0) return;
  if (kind === 'planned') return band(`${colour.plan}77`, y, height);
  if (kind === 'owned' && range.problem) return band(colour.bad, y, height);
  band(kind === 'frozen' ? `${colour.frozen}88` : heatColour(heat), surface, height * level);
  if (kind === 'owned' && level < 1) band(colour.water, Math.min(surface, y + height - 1.5), 1.5);
  if (departs) band(colour.plan, y, 3);
}

function paintCell(ctx, cell, millis) {
  const box = cell.shown;
  const frozen = cell.kind === 'frozen';
  const full = cell.kind === 'owned' && box.level > 0.995;
  const water = frozen ? `${colour.frozen}55` : heatColour(box.heat);
  outline(ctx, box, 6);
  fill(ctx, full ? water : colour.well);
  if (!full && box.level > 0.005) paintWater(ctx, cell, water, millis);
  const held = cell.kind === 'owned' && cell.range.problem;
  if (held) paintHatching(ctx, box);
  const edge = edgeOf(cell, full, held);
  if (edge) {
    outline(ctx, box, 6);
    stroke(ctx, edge, cell.kind === 'owned' ? [] : [4, 3], 1.25);
  }
}

function edgeOf(cell, full, held) {
  if (held) return colour.bad;
  if (cell.kind === 'planned' || cell.departs) return colour.plan;
  if (cell.kind === 'frozen') return colour.frozen;
  return full ? null : colour.water;
}

function paintWater(ctx, cell, water, millis) {
  const { x, y, width, height, level } = cell.shown;
  const surface = y + height * (1 - level);
  const swell = cell.kind === 'frozen' ? 0 : Math.min(2.5, height / 24);
  ctx.save();
  ctx.clip();
  ctx.beginPath();
  for (let along = -4; along < width + 8; along += 4) {
    ctx.lineTo(x + along, surface + swell * Math.sin((x + along) / 9 + y + millis / 260));
  }
  if (swell > 0) stroke(ctx, colour.water, [], 3);
  ctx.lineTo(x + width + 8, y + height + 4);
  ctx.lineTo(x - 4, y + height + 4);
  fill(ctx, water);
  ctx.restore();
}

function paintHatching(ctx, box) {
  outline(ctx, box, 6);
  fill(ctx, colour.well);
  ctx.save();
  ctx.clip();
  ctx.beginPath();
  for (let along = 0; along < box.width + box.height; along += 10) {
    ctx.moveTo(box.x + along, box.y);
    ctx.lineTo(box.x + along - box.height, box.y + box.height);
  }
  stroke(ctx, `${colour.bad}66`, [], 3);
  ctx.restore();
}

function paintLabels(ctx, cell) {
  const { x, y, width, height } = cell.shown;
  if (width < 34 || height < 22) return;
  const [partition, part] = cell.name.split(':');
  ctx.font = font(11, 600);
  write(ctx, part ? `${partition}′` : partition, x + 7, y + 12, inkAt(cell, 12));
  if (width >= 48 && height >= 42) {
    ctx.font = font(11);
    write(ctx, fitted(ctx, remarkOn(cell), width - 10), x + 7, y + height - 11, inkAt(cell, height - 11));
  }
}

/** Hot water is light, so what is written under its surface is dark. */
function inkAt({ kind, range, shown }, depth) {
  if (kind !== 'owned') return kind === 'frozen' ? colour.quiet : colour.plan;
  return !range.problem && shown.heat > 0.48 && depth > shown.height * (1 - shown.level) ? colour.well : colour.text;
}

function remarkOn({ kind, range, move, level, to }) {
  if (kind === 'planned') return bytes(move.bytes);
  if (kind === 'frozen') return `→ ${to}`;
  if (range.problem) return range.problem_code === 'ranges-stalled' ? 'stalled' : 'blocked';
  if (range.phase === 'waiting') return 'waiting';
  return range.phase === 'landing' ? percent(level) : `${count(range.events_per_second)}/s`;
}

function paintStream(ctx, stream, millis) {
  const [from, to] = [stream.from.shown, stream.to.shown].map((box) => [box.x + box.width / 2, box.y + box.height / 2]);
  const lift = Math.min(90, 0.22 * Math.hypot(to[0] - from[0], to[1] - from[1]));
  const bend = [(from[0] + to[0]) / 2, Math.max(0, (from[1] + to[1]) / 2 - lift)];
  ctx.globalAlpha = stream.planned ? 0.75 : 0.38;
  ctx.beginPath();
  ctx.moveTo(...from);
  ctx.quadraticCurveTo(...bend, ...to);
  stroke(ctx, stream.planned ? colour.plan : colour.water, stream.planned ? [2, 5] : [], 1.25);
  const radius = Math.min(2.75, 1 + stream.to.shown.height / 20);
  for (let drop = 0; drop < (stream.planned ? 0 : DROPS_PER_STREAM); drop++) {
    const along = (millis / DROP_MILLIS + drop / DROPS_PER_STREAM + luckOf(stream)) % 1;
    const at = (axis) => (1 - along) ** 2 * from[axis] + 2 * along * (1 - along) * bend[axis] + along ** 2 * to[axis];
    const brightness = Math.min(1, 2.5 * Math.sin(Math.PI * along));
    for (const [size, alpha] of [[2.4, 0.16], [1, 1]]) {
      ctx.globalAlpha = alpha * brightness;
      ctx.beginPath();
      ctx.arc(at(0), at(1), radius * size, 0, 2 * Math.PI);
      fill(ctx, colour.water);
    }
  }
}

/** A number from 0 to 1 that a stream keeps from one poll to the next. */
function luckOf(stream) {
  stream.luck ??= [...stream.to.key].reduce((hash, char) => Math.imul(hash ^ char.charCodeAt(0), 0x9e3779b1) >>> 0, 1) / 2 ** 32;
  return stream.luck;
}

function outline(ctx, { x, y, width, height }, radius) {
  const least = Math.min(width, height);
  ctx.beginPath();
  if (least < ROUNDED_PIXELS) ctx.rect(x, y, width, height);
  else ctx.roundRect(x + 0.5, y + 0.5, width - 1, height - 1, Math.min(radius, least / 7));
}

function fill(ctx, style) {
  ctx.fillStyle = style;
  ctx.fill();
}

function stroke(ctx, style, dashes, width = 1) {
  ctx.strokeStyle = style;
  ctx.lineWidth = width;
  ctx.setLineDash(dashes);
  ctx.stroke();
}

function write(ctx, text, x, y, style, align = 'left') {
  ctx.fillStyle = style;
  ctx.textAlign = align;
  ctx.textBaseline = 'middle';
  ctx.fillText(text, x, y);
}

/** Ids differ at their ends, as in tidewater-worker-17, so it is the start that is dropped. */
function fitted(ctx, text, width) {
  const share = width / ctx.measureText(text).width;
  return share >= 1 ? text : `…${text.slice(-Math.max(1, Math.floor(text.length * share) - 2))}`;
}
