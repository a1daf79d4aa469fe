// Throughput, latency and lag over time, with a band for each plan.

import uPlot from './uplot.js';
import { call } from './api.js';
import { byId, setText } from './dom.js';
import { count, duration, timeOfDay } from './format.js';
import { colour, font } from './palette.js';

const SECONDS_KEPT = 900;
const SHORTEST_PERIOD_SECONDS = 60;
const REFETCH_MILLIS = 60_000;

const known = (figure) => (figure < 0 ? null : figure);

/** Until the job's feature level has risen, only the sum of all stages is known. */
const whole = (sample) => sample.end_to_end ?? sample;

const FIGURES = [
  {
    id: 'throughput',
    stroke: colour.water,
    lines: [(sample) => whole(sample).events_per_second],
    format: count,
    remark: (sample) => (sample.end_to_end ? 'events a second' : 'events a second, in all stages together'),
  },
  {
    id: 'latency',
    stroke: colour.warm,
    lines: [(sample) => known(whole(sample).p99_millis), (sample) => known(whole(sample).p50_millis)],
    format: duration,
    remark: (sample) => `median ${duration(whole(sample).p50_millis)}${sample.end_to_end ? '' : ', of single stages'}`,
  },
  {
    id: 'lag',
    stroke: '#79b8ff',
    lines: [(sample) => known(sample.lag)],
    format: count,
    remark: (sample) => (sample.behind_millis > 0 ? `records, the oldest ${duration(sample.behind_millis)} old` : 'records'),
  },
];

let seconds = [];
let minutes = [];
let fetchedMillis = -Infinity;
let shown = [];
let bands = [];
let nowSeconds = 0;

const charts = FIGURES.map(createChart);
byId('period').onchange = draw;

export async function showTrends(scene) {
  const missedSome = scene.seconds.length > 0 && !(scene.seconds[0].wall_millis <= seconds.at(-1)?.wall_millis);
  if (missedSome || (isByMinute() && scene.now_millis - fetchedMillis > REFETCH_MILLIS)) {
    const trends = await call('/v1/trends');
    seconds = extended(seconds, trends.seconds);
    minutes = extended(minutes, trends.minutes);
    fetchedMillis = scene.now_millis;
  }
  seconds = extended(seconds, scene.seconds).slice(-SECONDS_KEPT);
  nowSeconds = scene.now_millis / 1000;
  bands = bandsOf(scene);
  draw();
}

/** What an earlier leader told this page is kept, since its successor starts with nothing. */
function extended(samples, newer) {
  const last = samples.at(-1)?.wall_millis ?? 0;
  return [...samples, ...newer.filter((sample) => sample.wall_millis > last)];
}

function bandsOf({ plan, history, wanted_workers: workers, now_millis: now }) {
  const isOver = plan.number <= (history.at(-1)?.number ?? 0);
  const plans = isOver ? history : [...history, { ...plan, workers, millis: now - plan.started_millis }];
  return plans.map((each) => ({
    from: each.started_millis / 1000,
    until: (each.started_millis + each.millis) / 1000,
    label: /^(failover|split|merge|rebalance|spread|drain)/.exec(each.reason)?.[0] ?? `→ ${each.workers}`,
  }));
}

function isByMinute() {
  return Number(byId('period').value) > SECONDS_KEPT;
}

function draw() {
  const start = nowSeconds - Number(byId('period').value);
  const samples = isByMinute() && minutes.length > 1 ? [...minutes, ...extended(minutes, seconds).slice(-1)] : seconds;
  shown = samples.filter((sample) => sample.wall_millis / 1000 >= start);
  const times = shown.map((sample) => sample.wall_millis / 1000);
  charts.forEach((chart, index) => {
    chart.setData([times, ...FIGURES[index].lines.map((line) => shown.map(line))]);
    showValue(FIGURES[index], chart);
  });
}

/** The latest value, or the one under the pointer. */
function showValue(figure, chart) {
  const pointed = shown[chart.cursor.idx ?? -1];
  const sample = pointed ?? seconds.at(-1);
  if (sample) {
    const card = byId(figure.id);
    setText(card.querySelector('output'), figure.format(figure.lines[0](sample)));
    setText(card.querySelector('span'), figure.remark(sample) + (pointed ? ` at ${timeOfDay(sample.wall_millis)}` : ''));
  }
}

function createChart(figure) {
  const holder = byId(figure.id).querySelector('.plot');
  const size = () => ({ width: holder.clientWidth, height: holder.clientHeight });
  const axis = { stroke: colour.quiet, font: font(10), ticks: { show: false }, gap: 4 };
  const line = { points: { show: false }, stroke: figure.stroke };
  const chart = new uPlot({
    ...size(),
    padding: [16, 12, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, sync: { key: 'trends' } },
    scales: {
      x: { range: (_, first, last) => [Math.min(first, last - SHORTEST_PERIOD_SECONDS), last] },
      y: { range: (_, least, most) => [0, Math.max(10, (most ?? 0) * 1.15)] },
    },
    axes: [
      { ...axis, size: 22, space: 60, grid: { show: false }, values: (_, times, __, ___, step) => times.map(clock(step)) },
      { ...axis, size: 46, space: 26, grid: { stroke: colour.line, width: 1 }, values: (_, all) => all.map(figure.format) },
    ],
    series: [
      {},
      { ...line, width: 1.75, fill: `${figure.stroke}1f` },
      ...figure.lines.slice(1).map(() => ({ ...line, width: 1, stroke: `${figure.stroke}77` })),
    ],
    hooks: { drawAxes: [drawBands], setCursor: [(self) => showValue(figure, self)] },
  }, [[], ...figure.lines.map(() => [])], holder);
  new ResizeObserver(() => chart.setSize(size())).observe(holder);
  return chart;
}

const clock = (stepSeconds) => (time) => timeOfDay(time * 1000).slice(0, stepSeconds < 60 ? 8 : 5);

function drawBands(chart) {
  const { ctx, bbox } = chart;
  const right = bbox.left + bbox.width;
  let freeUntil = right;
  ctx.save();
  ctx.font = font(10 * devicePixelRatio, 600);
  ctx.textAlign = 'left';
  ctx.textBaseline = 'bottom';
  for (const band of bands.filter((each) => each.until >= chart.scales.x.min).reverse()) {
    const [from, until] = [band.from, band.until]
      .map((time) => Math.min(right, Math.max(bbox.left, chart.valToPos(time, 'x', true))));
    ctx.fillStyle = `${colour.plan}22`;
    ctx.fillRect(from, bbox.top, until - from, bbox.height);
    ctx.fillStyle = colour.plan;
    ctx.fillRect(from, bbox.top, devicePixelRatio, bbox.height);
    const width = ctx.measureText(band.label).width;
    const x = Math.min(from, right - width);
    if (x + width <= freeUntil) {
      ctx.fillText(band.label, x, bbox.top - 2 * devicePixelRatio);
      freeUntil = x - 6 * devicePixelRatio;
    }
  }
  ctx.restore();
}
