// Hot keys, blocked and stalled ranges, exceptions and rejects.

import { byId, fillTable } from './dom.js';
import { count, moment, plural } from './format.js';
import { lookUp } from './lookup.js';
import { findWorker } from './workers.js';

const MOST_ROWS = 50;

/** How the engine reports an exception of the job's, before any advice. */
const THROWN = /the function threw (.*?)(?:\. To go on without it: .*)?$/s;

const KEY_COLUMN = {
  title: 'Key',
  kind: 'key',
  text: ({ key }) => key.text || '(none)',
  action: ({ key }) => key.path && (() => lookUp(key.text, key.path)),
};

export function showTroubles(scene) {
  const ranges = scene.workers.flatMap((worker) => worker.ranges.map((range) => ({ owner: worker.id, ...range })));
  showHotKeys(scene.hot_keys, new Map(ranges.map((range) => [range.range, range.owner])));
  showBlocked([...ranges, ...scene.unowned].filter((range) => range.problem));
  showExceptions(ranges, scene.rejects);
  showRejects(scene.rejects, scene.now_millis);
}

function showHotKeys(keys, owners) {
  fillTable(byId('hot-keys'), [
    KEY_COLUMN,
    { title: 'Range', kind: 'prose', text: (hot) => `${hot.range.split(':')[0]} on ${owners.get(hot.range) ?? '?'}` },
    {
      title: 'Events/s',
      kind: 'number',
      text: (hot) => count(hot.events_per_second),
      share: (hot) => hot.events_per_second / keys[0].events_per_second,
    },
  ], keys, keys.length > 0 ? '' : 'No key stands out from the rest of its worker\'s.');
}

function showBlocked(ranges) {
  const note = ranges.length > MOST_ROWS ? `${MOST_ROWS} of ${plural(ranges.length, 'range')}.` : '';
  fillTable(byId('blocked'), [
    { title: 'Range', kind: 'prose', text: (range) => `${range.range} e${range.epoch}`, tone: () => 'bad' },
    { title: 'Worker', text: (range) => range.owner ?? 'none', action: (range) => range.owner && (() => findWorker(range.owner)) },
    { title: 'Lag', kind: 'number', text: (range) => count(range.lag) },
    { title: 'Reason', kind: 'prose', text: (range) => range.problem },
  ], ranges.slice(0, MOST_ROWS), ranges.length > 0 ? note : 'None.');
}

/** One cause may hold up many ranges, so each is listed once. */
function showExceptions(ranges, rejects) {
  const causes = new Map();
  const note = (text, range, effect) => {
    const thrown = THROWN.exec(text ?? '')?.[1];
    if (!thrown) return;
    if (!causes.has(thrown)) causes.set(thrown, { thrown, range, blocked: 0, rejected: 0 });
    causes.get(thrown)[effect]++;
  };
  ranges.forEach((range) => note(range.problem, range.range, 'blocked'));
  rejects.forEach((reject) => note(reject.reason, reject.range, 'rejected'));
  fillTable(byId('exceptions'), [
    { title: 'Exception', kind: 'prose', text: (cause) => cause.thrown, tone: (cause) => (cause.blocked > 0 ? 'bad' : '') },
    { title: 'First seen in', text: (cause) => cause.range },
    { title: 'Blocked ranges', kind: 'number', text: (cause) => cause.blocked },
    { title: 'Recent rejects', kind: 'number', text: (cause) => cause.rejected },
  ], [...causes.values()].slice(0, MOST_ROWS), causes.size > 0 ? 'A blocked range\'s worker logs the stack trace.' : 'None.');
}

function showRejects(rejects, now) {
  fillTable(byId('rejects'), [
    { title: 'When', text: (reject) => moment(reject.wall_millis, now) },
    KEY_COLUMN,
    { title: 'Range', text: (reject) => reject.range },
    { title: 'Offset', kind: 'number', text: (reject) => reject.offset },
    { title: 'Reason', kind: 'prose', text: (reject) => reject.reason },
  ], rejects, rejects.length > 0
    ? 'Up to three a second from each worker. The dead-letter topic has them all.'
    : 'None since this controller began to lead.');
}
