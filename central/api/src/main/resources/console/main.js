// Picks the page from the address, and keeps it fresh. A page is {title, nodes, refresh(status), everyMs}.

import {call, Refusal, signIn, signOut, token} from './api.js';
import {budgetsPage} from './budgets.js';
import {channelPage, channelsPage} from './channels.js';
import {auditPage, controllersPage} from './cluster.js';
import {badge, card, el, link, show} from './dom.js';
import {fleetPage} from './fleet.js';
import {moment, words} from './format.js';
import {pastViewerPage} from './past-viewer.js';
import {reportPage} from './report.js';
import {sitePage} from './site.js';
import {timelinePage} from './timeline.js';
import {viewerPage} from './viewer.js';
import {visit} from './visit.js';

const PAGES = [
  [/^#\/site\/(\d+)$/, sitePage],
  [/^#\/viewer\/(\d+)(?:\/(\d+))?$/, viewerPage],
  [/^#\/sites\/([\d,/-]+)$/, fleetPage],
  [/^#\/viewer\/(\d+)\/at\/(\d{1,14})$/, pastViewerPage],
  [/^#\/channels(\?.*)?$/, channelsPage],
  [/^#\/channel\/(\d+)(\?.*)?$/, channelPage],
  [/^#\/timeline(\?.*)?$/, timelinePage],
  [/^#\/report(\?.*)?$/, reportPage],
  [/^#\/budgets$/, budgetsPage],
  [/^#\/controllers$/, controllersPage],
  [/^#\/audit$/, auditPage],
  [/^/, fleetPage],
];

const main = document.querySelector('main');
const trouble = document.querySelector('#trouble');
const clusterState = document.querySelector('#cluster-state');
const account = document.querySelector('#account');
let page = null;
let caller = null;
let lastStatus = null;
let lastHeardMs = 0;
let notes = {};
let cameBack = performance.getEntriesByType('navigation')[0]?.type === 'back_forward';

function route() {
  notes.scrollY = scrollY;
  const given = location.hash.match(/^#token=([\w-]+)(\/.*)?$/);
  if (given) {
    signIn(given[1]);
    caller = null;
    history.replaceState(null, '', `#${given[2] ?? '/'}`);
  }
  notes = visit();
  for (const tab of document.querySelectorAll('nav a')) {
    tab.ariaCurrent = tab.hash === (location.hash.split('?')[0] || '#/') ? 'page' : null;
  }
  if (!token()) {
    askForToken('');
    return;
  }
  const [pattern, open] = PAGES.find(([candidate]) => candidate.test(location.hash));
  page = caller ? open(caller, ...location.hash.match(pattern).slice(1)) : identifying();
  report(page, []);
  main.replaceChildren(...page.nodes);
  scrollTo(0, 0);
  keepFresh(page);
}

/** Stands in for a page until the token's role is known, since pages offer only what it may do. */
function identifying() {
  const mine = {title: 'Signing in', nodes: [], everyMs: 1000, async refresh() {
    const known = await call('/v1/whoami');
    if (page === mine) {
      caller = known;
      show(document.querySelector('#caller'), `${caller.name} (${words(caller.role)})`);
      route();
    }
  }};
  return mine;
}

async function keepFresh(mine) {
  let top = notes.scrollY ?? 0;
  while (page === mine) {
    await refresh(mine);
    if (page === mine && top > 0) {
      scrollTo(0, top); // only now is the page long enough
    }
    top = 0;
    do {
      await new Promise(resolve => setTimeout(resolve, mine.everyMs));
    } while (document.hidden && page === mine);
  }
}

async function refresh(mine) {
  try {
    const status = await call('/v1/status');
    if (page !== mine) {
      return;
    }
    lastStatus = status;
    lastHeardMs = Date.now();
    showClusterState(lastStatus);
    await mine.refresh(lastStatus);
    report(mine, []);
  } catch (error) {
    if (page !== mine) {
      return;
    }
    if (error instanceof Refusal && [401, 403].includes(error.status)) {
      askForToken(error.message);
    } else if (error instanceof Refusal && !caller && error.status === 503) {
      if (!main.hasChildNodes()) {
        offerSignIn(error.message); // the token is kept, and tried again
      }
    } else {
      report(mine, error instanceof Refusal ? [error.message] : silence());
    }
  }
}

function report(from, problem) {
  if (from === page) {
    document.title = `${page?.title ?? 'Sign in'} · Tiercast`;
    account.hidden = !caller;
    show(trouble, problem);
    trouble.hidden = problem.length === 0;
    main.classList.toggle('old', !trouble.hidden);
  }
}

/** The figures stay on the page, and the controllers that were last up are a click away. */
function silence() {
  show(clusterState, badge('critical', 'No answer'));
  if (!lastStatus) {
    return ['This controller does not answer.'];
  }
  const others = lastStatus.controllers.filter(other => other.id !== lastStatus.controller && other.reachable);
  const here = location.hash.startsWith('#/') ? location.hash.slice(1) : '/';
  return [
    `Controller ${lastStatus.controller} does not answer. These figures are from ${moment(lastHeardMs)}.`,
    others.length === 0 && lastStatus.controllers.length > 1 && ' It could reach no other controller then.',
    ...others.map(other =>
      link(`${location.protocol}//${other.addresses.api}/#token=${token()}${here}`, `Use controller ${other.id}`)),
  ];
}

function showClusterState({controllers, serving}) {
  const up = controllers.filter(controller => controller.reachable).length;
  const tone = !serving ? 'critical' : up < controllers.length ? 'warning' : 'ok';
  show(clusterState, badge(tone, `${serving ? 'Serving' : 'No quorum'}: ${up} of ${controllers.length} controllers`));
}

function askForToken(cause) {
  signOut();
  page = caller = null;
  report(page, []);
  show(clusterState);
  offerSignIn(cause);
}

function offerSignIn(cause) {
  const field = el('input', {type: 'password', size: 50, required: '', 'aria-label': 'Token', placeholder: 'tct_…'});
  const submit = event => {
    event.preventDefault();
    signIn(field.value.match(/#token=([\w-]+)/)?.[1] ?? field.value);
    route();
  };
  main.replaceChildren(card('Sign in',
    el('form', {class: 'row', submit}, field, el('button', {class: 'primary'}, 'Sign in')),
    el('p', {class: 'muted'}, 'Paste an API token, or the link that "tiercast console" prints.'),
    cameBack && el('p', {class: 'muted'}, 'If you went on to another controller, your sign-in went with you. Forward leads back there.'),
    el('output', {class: 'critical'}, cause)));
  field.focus();
}

document.querySelector('#find-viewer').addEventListener('submit', event => {
  event.preventDefault();
  location.hash = `#/viewer/${event.target.viewer.value.trim()}`;
});
document.querySelector('#sign-out').addEventListener('click', () => askForToken(''));
// Each controller's address has storage of its own, which a sign-out at another cannot clear. So the token moves.
trouble.addEventListener('click', ({target}) => {
  if (target.href) {
    signOut();
  }
});
addEventListener('pageshow', ({persisted}) => {
  if (persisted) {
    cameBack = true;
    route();
  }
});
addEventListener('hashchange', route);
history.scrollRestoration = 'manual';
route();
