// The node that served this page is the only one that it talks to. Paths are relative, so a proxy may put it under a prefix.

import { byId } from './dom.js';

const TOKEN = 'tidewater-token';
const FIRST_QUESTION = 'Paste the one in read.token to watch, or the one in operate.token to rescale too.';
const TIMEOUT_MILLIS = 15_000;

let asking = null;

/** Resolves to any answer but a request for a token, unless the user declines to give one. */
export async function request(path, body) {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN);
    const response = await fetch(`.${path}`, {
      method: body ? 'POST' : 'GET',
      headers: {
        ...(token && { Authorization: `Bearer ${token}` }),
        ...(body && { 'Content-Type': 'application/json' }),
      },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    });
    // A 403 for a command means that the token is only good for reading.
    const wantsToken = response.status === 401 || (response.status === 403 && body && token);
    if (!wantsToken || !(await askForToken(token ? await reasonOf(response.clone()) : FIRST_QUESTION))) return response;
  }
}

/** Resolves to the document, or fails with the node's own words. */
export async function call(path, body) {
  const response = await request(path, body);
  if (!response.ok) throw new Error(await reasonOf(response));
  return response.json();
}

export async function reasonOf(response) {
  const failure = await response.json().catch(() => ({}));
  return failure.error ?? `the node answered ${response.status}`;
}

/** Requests that are refused together share one question. */
function askForToken(reason) {
  asking ??= new Promise((resolve) => {
    const dialog = byId('token');
    byId('token-reason').textContent = reason;
    dialog.returnValue = '';
    dialog.onclose = () => {
      const given = dialog.returnValue === 'given';
      if (given) sessionStorage.setItem(TOKEN, byId('token-text').value.trim());
      byId('token-text').value = '';
      asking = null;
      resolve(given);
    };
    dialog.showModal();
  });
  return asking;
}
