// How far each stage has come. A job with one stage and no event time has nothing to show here.

import { byId, fillTable } from './dom.js';
import { count, duration } from './format.js';

export function showStages({ stages }) {
  byId('stages').parentElement.hidden = stages.length === 1 && !stages[0].waits_for;
  fillTable(byId('stages'), [
    { title: 'Stage', text: (stage) => stage.name },
    { title: 'Topic', kind: 'prose', text: (stage) => stage.topic },
    { title: 'Watermark', text: watermarkOf, tone: (stage) => (isAmiss(stage) ? 'warm' : '') },
    { title: 'Waits for', kind: 'prose', text: ({ waits_for: it }) => (it ? `${it.range} (partition ${it.partition} of ${it.topic})` : '–') },
    { title: 'Late events', kind: 'number', text: (stage) => count(stage.late_events) },
    { title: 'Events/s', kind: 'number', text: (stage) => count(stage.events_per_second) },
    { title: 'Lag', kind: 'number', text: (stage) => count(stage.lag) },
  ], stages);
}

export function isAmiss({ waits_for: laggard, watermark_lag_millis: lag }) {
  return laggard !== null && (lag === null || lag < 0);
}

export function watermarkOf({ waits_for: laggard, watermark_lag_millis: lag }) {
  if (!laggard) return '–';
  if (lag === null) return 'none yet';
  return lag < 0 ? `${duration(-lag)} ahead` : `${duration(lag)} behind`;
}
