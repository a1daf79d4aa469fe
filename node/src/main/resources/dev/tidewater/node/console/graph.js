// The job's stages, each to the right of those that send to it.

import { byId, resize, setText } from './dom.js';
import { count, duration } from './format.js';
import { isAmiss, watermarkOf } from './stages.js';

const SVG = 'http://www.w3.org/2000/svg';
const BUSY_MICROS = 800_000;

let links = [];
new ResizeObserver(drawLinks).observe(byId('graph'));

export function showGraph({ stages, graph }) {
  const places = new Map();
  const heights = [];
  const cards = resize(byId('graph-stages'), graph.length, 'article');
  links = [];
  graph.forEach((node, index) => {
    const senders = node.senders.map((name) => places.get(name)).filter(Boolean);
    const column = Math.max(-1, ...senders.map((sender) => sender.column)) + 1;
    const row = Math.max(heights[column] ?? 0, senders.length > 0 ? Math.min(...senders.map((sender) => sender.row)) : 0);
    heights[column] = row + 1;
    places.set(node.name, { column, row, card: cards[index] });
    cards[index].style.gridArea = `${row + 1} / ${column + 1}`;
    links.push(...senders.map((sender) => [sender.card, cards[index]]));
    fillCard(cards[index], node, stages[index]);
  });
  drawLinks();
}

function fillCard(card, { name, senders, pace, held_ranges: held }, stage) {
  card.className = held > 0 ? 'held' : '';
  const figures = [
    ['Events/s', count(pace?.events_per_second ?? stage.events_per_second)],
    ['Lag', count(stage.lag), held > 0 && 'bad'],
    stage.waits_for && ['Watermark', watermarkOf(stage), isAmiss(stage) && 'warm'],
    ['Busy', busyOf(pace), pace?.most_busy_micros_per_second > BUSY_MICROS && 'warm'],
    ['p99', duration(pace?.p99_millis ?? null)],
  ].filter(Boolean);
  if (card.children.length === 0) card.append(...['h3', 'p', 'div'].map((tag) => document.createElement(tag)));
  const [title, source, list] = card.children;
  setText(title, name);
  setText(source, held > 0 ? `${held} blocked or stalled` : senders.length > 0 ? `from ${senders.join(', ')}` : `reads ${stage.topic}`);
  source.className = held > 0 ? 'bad' : 'quiet';
  card.title = `Topic ${stage.topic}. Busy is this stage's share of its busiest worker's time.`
    + (pace ? ` In all it takes ${(pace.busy_micros_per_second / 1e6).toFixed(2)} cores.` : '');
  resize(list, 2 * figures.length, 'span').forEach((cell, index) => {
    const [label, value, tone] = figures[index >> 1];
    setText(cell, index % 2 === 0 ? label : value);
    cell.className = index % 2 === 0 ? 'quiet' : tone || '';
  });
}

function busyOf(pace) {
  if (!pace) return '–';
  const percent = pace.most_busy_micros_per_second / 1e4;
  return `${percent < 10 ? Number(percent.toFixed(1)) : Math.round(percent)}%`;
}

function drawLinks() {
  byId('graph-links').replaceChildren(...links.map(([from, to]) => {
    const [x0, y0] = [from.offsetLeft + from.offsetWidth, from.offsetTop + from.offsetHeight / 2];
    const [x1, y1] = [to.offsetLeft, to.offsetTop + to.offsetHeight / 2];
    const path = document.createElementNS(SVG, 'path');
    path.setAttribute('d', `M${x0} ${y0}H${x1 - 40}C${x1 - 20} ${y0} ${x1 - 24} ${y1} ${x1 - 6} ${y1}H${x1}m-6 -4l6 4l-6 4`);
    return path;
  }));
}
