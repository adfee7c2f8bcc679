// The token lives in this tab only, and travels only in the Authorization header.

const TOKEN = 'tiercast-token';
const TIMEOUT_MS = 8000;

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

/** GET, or POST if there is a body. The path counts from the page, which a proxy may serve under a path of its own. */
export async function call(path, body) {
  const response = await fetch(`.${path}`, {
    method: body ? 'POST' : 'GET',
    headers: {Authorization: `Bearer ${encodeURIComponent(token())}`},
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const answer = await response.json();
  if (!response.ok) {
    throw new Refusal(response.status, answer.error);
  }
  return answer;
}
