// The token lives in this tab only, and travels only in the Authorization header.

const TOKEN = 'tiercast-token';
const TIMEOUT_MS = 8000;
const SEARCH_TIMEOUT_MS = 120_000;

export const token = () => sessionStorage.getItem(TOKEN);

export const signIn = value => sessionStorage.setItem(TOKEN, value.trim());

export const signOut = () => sessionStorage.removeItem(TOKEN);

/** An answer other than 200. Any other error means that the controller did not answer. */
export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** GET, or POST if there is a body. */
export const call = async (path, body) => (await send(path, TIMEOUT_MS, {}, body)).json();

/** A PUT, or a DELETE if there is no body. */
export const change = async (path, body) => (await send(path, TIMEOUT_MS, {}, body, body ? 'PUT' : 'DELETE')).json();

/** A GET that reads the history, which may take a while. */
export const search = async path => (await send(path, SEARCH_TIMEOUT_MS, {})).json();

/** Saves the answer of such a call as CSV. */
export async function download(path, name) {
  const href = URL.createObjectURL(await (await send(path, SEARCH_TIMEOUT_MS, {Accept: 'text/csv'})).blob());
  Object.assign(document.createElement('a'), {href, download: name}).click();
  setTimeout(() => URL.revokeObjectURL(href), SEARCH_TIMEOUT_MS);
}

/** The path counts from the page, which a proxy may serve under a path of its own. */
async function send(path, timeoutMs, headers, body, method = body ? 'POST' : 'GET') {
  const response = await fetch(`.${path}`, {
    method,
    headers: {...headers, Authorization: `Bearer ${encodeURIComponent(token())}`},
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (!response.ok) {
    throw new Refusal(response.status, (await response.json()).error);
  }
  return response;
}
