// The progress of the latest plan, and the history of those before it.

import { byId, fillTable, setText } from './dom.js';
import { bytes, count, duration, moment, plural, sum } from './format.js';

const SECONDS_FOR_A_RATE = 3;

export function showPlans(scene) {
  const { plan, history, now_millis: now } = scene;
  const moving = plan.moving_ranges > 0 && plan.number > 0;
  const total = plan.bytes_landed + plan.bytes_left;
  setText(byId('plan-title'), plan.number > 0 ? `Plan ${plan.number}: ${plan.reason}` : 'No plan yet');
  setText(byId('plan-detail'), moving ? progressOf(scene, total) : outcomeOf(history.find((past) => past.number === plan.number), now));
  byId('plan-progress').hidden = !moving;
  byId('plan-progress').value = total > 0 ? plan.bytes_landed / total : 0;
  fillTable(byId('plans'), [
    { title: 'Plan', text: (past) => past.number },
    { title: 'Began', text: (past) => moment(past.started_millis, now) },
    { title: 'Reason', kind: 'prose', text: (past) => past.reason, tone: (past) => past.reason.startsWith('failover') && 'warm' },
    { title: 'Workers', kind: 'number', text: (past) => past.workers },
    { title: 'Ranges', kind: 'number', text: (past) => count(past.ranges) },
    { title: 'Moved', kind: 'number', text: (past) => bytes(past.bytes) },
    { title: 'Took', kind: 'number', text: (past) => (past.overtaken ? 'overtaken' : duration(past.millis)) },
  ], history.toReversed(), history.length > 0 ? '' : 'No plan has ended yet.');
}

function progressOf({ plan, seconds }, total) {
  const recent = seconds.slice(-SECONDS_FOR_A_RATE).filter((sample) => sample.moved_bytes_per_second > 0);
  const rate = sum(recent, (sample) => sample.moved_bytes_per_second) / (recent.length || 1);
  return [
    `${bytes(plan.bytes_landed)} of ${bytes(total)}`,
    `${count(plan.ranges - plan.moving_ranges)} of ${plural(plan.ranges, 'range')} landed`,
    ...(rate > 0 ? [`${bytes(rate)}/s`, `about ${duration(1000 * Math.ceil(plan.bytes_left / rate) || 1000)} left`] : []),
  ].join(' · ');
}

function outcomeOf(past, now) {
  if (!past) return '';
  return `${plural(past.ranges, 'range')} and ${bytes(past.bytes)} in ${duration(past.millis)}, at ${moment(past.started_millis, now)}`;
}
