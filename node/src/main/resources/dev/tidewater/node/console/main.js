// Polls the scene and hands it to each panel. A hidden tab asks for nothing.

import { call } from './api.js';
import { showTrends } from './charts.js';
import { byId, resize, setText } from './dom.js';
import { bytes, moment, plural, sum, timeOfDay } from './format.js';
import { showGraph } from './graph.js';
import { showMap } from './map.js';
import { showPlans } from './plans.js';
import { followPlan } from './rescale.js';
import { showSavepoints } from './savepoints.js';
import { showStages } from './stages.js';
import { showTroubles } from './troubles.js';
import { showWorkers } from './workers.js';

const POLL_MILLIS = 1000;
const POLL_MILLIS_IN_A_MOVE = 300;
const MOST_WORKERS_POLLED_QUICKLY = 200;
const MOST_PROBLEMS = 4;

let last = null;

for (;;) {
  if (!document.hidden || !last) await poll().catch(showFailure);
  const quickly = last?.plan.moving_ranges > 0 && last.workers.length <= MOST_WORKERS_POLLED_QUICKLY;
  await new Promise((resolve) => setTimeout(resolve, quickly ? POLL_MILLIS_IN_A_MOVE : POLL_MILLIS));
}

async function poll() {
  last = await call('/v1/scene');
  document.body.classList.remove('stale');
  [showHeader, showGraph, showMap, followPlan, showPlans, showStages, showWorkers, showTroubles, showSavepoints]
    .forEach((show) => show(last));
  await showTrends(last);
}

function showHeader(scene) {
  const ranges = [...scene.workers.flatMap((worker) => worker.ranges), ...scene.unowned];
  const inRole = (role) => scene.workers.filter((worker) => worker.role === role).length;
  document.title = `${scene.job} · Tidewater`;
  setText(byId('job'), scene.job);
  setText(byId('version'), scene.version);
  setText(byId('summary'), [
    plural(inRole('active'), 'worker'),
    inRole('leaving') > 0 && `${inRole('leaving')} leaving`,
    inRole('spare') > 0 && plural(inRole('spare'), 'spare'),
    plural(ranges.length, 'range'),
    `${bytes(sum(ranges, (range) => range.bytes))} of state`,
  ].filter(Boolean).join(' · '));
  const { policy, next } = scene.capacity;
  setText(byId('schedule'), next ? `Next: ${next.workers} at ${moment(next.at_millis, scene.now_millis)} ·` : '');
  byId('rescale').title = `Sizing: ${policy}`;
  showHealth(...healthOf(scene), scene.problems);
}

function healthOf({ plan, running, problems }) {
  if (plan.number === 0) return ['Not started', 'warm'];
  if (problems.length > 0) return [`Not healthy: ${plural(problems.length, 'problem')}`, 'bad'];
  if (!running) return ['Changing owners', 'warm'];
  return [plan.moving_ranges > 0 ? 'Running, state on the move' : 'Running', 'good'];
}

/** Old figures stay, but dimmed: they must never pass for the present. */
function showFailure(error) {
  document.body.classList.add('stale');
  const age = last ? ` What you see is from ${timeOfDay(last.now_millis)}.` : '';
  showHealth('No contact', 'bad', [`Cannot get the job's state: ${error.message}.${age} Still trying.`]);
}

function showHealth(text, tone, problems) {
  setText(byId('health'), text);
  byId('health').className = `pill ${tone}`;
  const more = problems.length - MOST_PROBLEMS;
  const lines = more > 1 ? [...problems.slice(0, MOST_PROBLEMS), `and ${more} more, which 'tidewater status' lists`] : problems;
  byId('problems').hidden = lines.length === 0;
  resize(byId('problems'), lines.length, 'li').forEach((item, index) => setText(item, lines[index]));
}
