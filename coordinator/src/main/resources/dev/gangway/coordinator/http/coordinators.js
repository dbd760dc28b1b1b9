// Follows the active coordinator. The page navigates and links only to a coordinator that has just answered the browser.
import {createElement, createText} from './elements.js';

const PROBE_TIMEOUT_MS = 1000;

async function probeCoordinator(url) {
  try {
    await fetch(`${url}reachable`, {mode: 'no-cors', credentials: 'include', signal: AbortSignal.timeout(PROBE_TIMEOUT_MS)});
    return true;
  } catch {
    return false;
  }
}

/** Returns {id, url, reachable} for each coordinator of `model` but the one that served it. */
export function probeOtherCoordinators(model) {
  return Promise.all(Object.entries(model.coordinator_urls)
    .filter(([id]) => id !== model.view.coordinator.node_id)
    .map(async ([id, url]) => ({id, url: url + location.search, reachable: await probeCoordinator(url)})));
}

export function createCoordinatorLinks(coordinators) {
  return coordinators.map(({id, url, reachable}) =>
    (reachable ? createElement('a', {href: url}, id) : createText('muted', `${id} (unreachable)`)));
}
