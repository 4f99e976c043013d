// @ts-check
// Every value from the relay enters the document as a text node, never as markup.

import { drawMesh } from "./mesh.js";

/**
 * @typedef {{name: string, id: number, protocol: string, version: string, uptime_ns: number, state: string,
 *   no_transit: boolean, table_full: boolean, reload_failed: boolean, certificate_expiries?: Record<string, string>,
 *   sources?: {setting: string, location: string, digest?: string, error?: string}[], longest_route_hops: number, counts: Record<string, number>,
 *   counters: {refused_claims: Refusals, client_refusals: Refusals, refused_subscriptions: Refusals}}} Status
 * @typedef {Record<string, number> | null} Refusals
 * @typedef {{name: string, id: number, address: string, protocol: string, state: string, external: boolean,
 *   last_error?: string, rtt_ns: number, cost_ns: number, backup: boolean, claims_received: number, claims_selected: number,
 *   claims_exported: number, lost_packets: number, suspensions: number}} Peer
 * @typedef {{publication_id: number, chain: number[] | null, peer: string, proof_age_ns?: number, reason?: string}} Claim
 * @typedef {{name: string, state: string, selected?: Claim}} Route
 * @typedef {Route & {alternatives?: Claim[], refused?: Claim[], standby_publication_ids?: number[],
 *   events?: {age_ns: number, description: string}[], history_entries?: HistoryEntry[], redacted?: boolean}} RouteDetail
 * @typedef {{origin_id: number, start_time?: string, end_time?: string, outcome: string, publisher?: {subject: string, address: string}}} HistoryEntry
 * @typedef {Node | string | number} Content
 */

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 6000;
const CRAWL_TIMEOUT_MS = 35000;

/** The names of this relay, its peers and the relays of the picture, by relay ID. @type {Map<number, string>} */
const relayNames = new Map();
/** The name whose audience is shown. @type {string | null} */
let audienceName = null;
const prefixInput = /** @type {HTMLInputElement} */ (getElement("prefix"));

/** @param {string} id @returns {HTMLElement} */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tagName @param {Content[]} children @returns {HTMLElement} */
function createElement(tagName, ...children) {
  const element = document.createElement(tagName);
  element.append(...children.map((child) => (typeof child === "number" ? child.toLocaleString("en") : child)));
  return element;
}

/** @param {string} state @returns {HTMLElement} */
function createBadge(state) {
  const badge = createElement("span", state.replaceAll("_", " "));
  badge.dataset.state = state;
  return badge;
}

/** Shows control and bidirectional formatting characters as escapes. @param {string} text @returns {string} */
function escapeText(text) {
  return text.replace(/[\p{Cc}\p{Bidi_Control}]/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/** @param {number | undefined} nanoseconds @returns {string} */
function formatDuration(nanoseconds) {
  if (nanoseconds === undefined) return "-";
  const seconds = nanoseconds / 1e9;
  if (Math.abs(seconds) < 1) return `${(seconds * 1000).toFixed(1)}\u00a0ms`;
  if (seconds < 120) return `${seconds.toFixed(1)}\u00a0s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return `${Math.floor(seconds / 3600)} h`;
}

/** @param {string} id @param {Content[][]} rows @returns {void} */
function renderRows(id, rows) {
  getElement(id).replaceChildren(...rows.map((row) => createElement("tr", ...row.map((cell) => createElement("td", cell)))));
}

/** @param {string} id @param {Record<string, number>} values @returns {void} */
function renderValues(id, values) {
  getElement(id).replaceChildren(...Object.entries(values).map(([key, value]) =>
    createElement("div", createElement("dt", key.replaceAll("_", " ")), createElement("dd", value))));
}

/** @param {Status} status @returns {void} */
function renderStatus(status) {
  document.title = `${escapeText(status.name)} · relaymesh`;
  getElement("relay-name").textContent = escapeText(status.name);
  getElement("readiness").replaceChildren(createBadge(status.state));
  getElement("summary").textContent = `protocol ${status.protocol} · build ${status.version} · up ${formatDuration(status.uptime_ns)}`;
  renderValues("counts", { ...status.counts, longest_route_hops: status.longest_route_hops });
  const { refused_claims: claims, client_refusals: clients, refused_subscriptions: subscriptions, ...counters } = status.counters;
  renderValues("counters", {
    ...counters, ...labelRefusals("refused", claims), ...labelRefusals("client refused", clients), ...labelRefusals("subscription refused", subscriptions),
  });
  getElement("notices").replaceChildren(...[
    status.no_transit ? "This relay carries no transit: it exports only its own publications." : "",
    status.table_full ? "The routing table is full, so new broadcasts are refused." : "",
    status.reload_failed ? "The last reload failed, so the previous configuration is in effect." : "",
    ...(status.sources ?? []).map(({ setting, location, digest, error }) =>
      escapeText(`${setting} ${location} ${digest ? `applies with the digest ${digest}` : "has not been loaded"}.${error ? ` Its last poll failed: ${error}` : ""}`)),
    ...Object.entries(status.certificate_expiries ?? {}).map(([setting, expiry]) => `${setting} is valid until ${expiry}.`),
  ].filter(Boolean).map((notice) => createElement("li", notice)));
}

/** Omits the reasons that have not occurred. @param {string} label @param {Refusals} counts @returns {Record<string, number>} */
function labelRefusals(label, counts) {
  return Object.fromEntries(Object.entries(counts ?? {}).filter(([, count]) => count > 0).map(([reason, count]) => [`${label}: ${reason}`, count]));
}

/** @param {Peer} peer @returns {string} */
function describePolicy(peer) {
  return [
    peer.backup ? "backup: used only where no other path exists" : "",
    peer.cost_ns > 0 ? `${formatDuration(peer.cost_ns)} added to the delay` : "",
  ].filter(Boolean).join("; ") || "-";
}

/** @param {Peer[]} peers @returns {void} */
function renderPeers(peers) {
  renderRows("peers", peers.map((peer) => [
    escapeText(peer.name) || "-", peer.address, (peer.protocol || "-") + (peer.external ? " (external)" : ""),
    createBadge(peer.state), formatDuration(peer.rtt_ns || undefined), peer.claims_received, peer.claims_selected,
    peer.claims_exported, peer.lost_packets, peer.suspensions, describePolicy(peer), escapeText(peer.last_error ?? ""),
  ]));
}

/** @param {{routes: Route[], match_count: number}} list @returns {void} */
function renderRoutes({ routes, match_count: matchCount }) {
  getElement("route-count").textContent = `${routes.length} of ${matchCount.toLocaleString("en")} names at ${new Date().toLocaleTimeString()}`;
  renderRows("routes", routes.map(({ name, state, selected }) => {
    const link = createElement("a", escapeText(name));
    link.setAttribute("href", `#${new URLSearchParams({ name })}`);
    const route = selected ? [selected.chain?.length ?? 0, escapeText(selected.peer) || "local"] : ["-", "-"];
    return [link, createBadge(state), ...route, formatDuration(selected?.proof_age_ns)];
  }));
}

/** @param {string} kind @param {Claim} claim @returns {Content[]} */
function createClaimRow(kind, claim) {
  const chain = (claim.chain ?? []).map((id) => escapeText(relayNames.get(id) ?? String(id))).join(" → ");
  return [kind, String(claim.publication_id), chain || "local", formatDuration(claim.proof_age_ns), claim.reason ?? ""];
}

/** @param {RouteDetail} detail @returns {void} */
function renderDetail(detail) {
  getElement("detail-name").textContent = escapeText(detail.name);
  getElement("detail-state").replaceChildren(createBadge(detail.state));
  renderRows("claims", [
    ...(detail.selected ? [createClaimRow("selected", detail.selected)] : []),
    ...(detail.standby_publication_ids ?? []).map((id) => createClaimRow("standby", { publication_id: id, chain: [], peer: "" })),
    ...(detail.alternatives ?? []).map((claim) => createClaimRow("alternative", claim)),
    ...(detail.refused ?? []).map((claim) => createClaimRow("refused", claim)),
  ]);
  getElement("events").replaceChildren(...(detail.events ?? []).map((event) =>
    createElement("li", `${formatDuration(event.age_ns)} ago: ${escapeText(event.description)}`)));
  getElement("history").hidden = !detail.history_entries;
  renderRows("history-entries", (detail.history_entries ?? []).map(({ start_time: start, end_time: end, outcome, origin_id: originID, publisher }) => [
    start ?? "-", end ?? "-", outcome, escapeText(relayNames.get(originID) ?? String(originID)), publisher ? escapeText(`${publisher.subject} ${publisher.address}`) : "-",
  ]));
}

/** Runs when a name is selected, since it costs the relay a visit of each session. @param {RouteDetail} detail @returns {Promise<void>} */
async function updateAudience({ name, redacted }) {
  /** @type {{groups: {name: string, viewers: number, bytes: number}[] | null}} */
  const { groups } = redacted ? { groups: [] } : await fetchJSON("api/audience", { prefix: name });
  const { viewers, bytes } = groups?.find((group) => group.name === name) ?? { viewers: 0, bytes: 0 };
  getElement("audience").textContent = redacted ? "Viewers and history need admin credentials on this address." :
    `${viewers.toLocaleString("en")} viewers at this relay and ${bytes.toLocaleString("en")} bytes, at ${new Date().toLocaleTimeString()}`;
}

/** @returns {Promise<void>} */
async function updateMesh() {
  const summaryElement = getElement("mesh-summary");
  summaryElement.textContent = "Asking the relays…";
  try {
    /** @type {import("./mesh.js").MeshRelay[]} */
    const relays = await fetchJSON("api/mesh", {}, CRAWL_TIMEOUT_MS);
    for (const { id, name } of relays) relayNames.set(id, name);
    const { picture, summary } = drawMesh(relays.map((relay) => ({
      ...relay, name: escapeText(relay.name), links: relay.links?.map((link) => ({ ...link, peer: escapeText(link.peer) })) ?? [],
    })));
    getElement("mesh").replaceChildren(picture);
    summaryElement.textContent = `${summary}, at ${new Date().toLocaleTimeString()}`;
  } catch (error) {
    summaryElement.textContent = String(error);
  }
}

/** @template T @param {string} path @param {Record<string, string>} parameters @param {number} timeout @returns {Promise<T>} */
async function fetchJSON(path, parameters = {}, timeout = REQUEST_TIMEOUT_MS) {
  // The page's URL may have a token as its password, with which fetch would refuse a relative one.
  const url = new URL(`${path}?${new URLSearchParams(parameters)}`, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(timeout) });
  if (!response.ok) throw new Error(`${path}: HTTP ${response.status}: ${await response.text()}`);
  return response.json();
}

/** Updates everything but the route list, which costs the relay a table scan. @returns {Promise<void>} */
async function updateRelay() {
  const name = new URLSearchParams(location.hash.slice(1)).get("name");
  /** @type {[Status, Peer[]]} */
  const [status, peers] = await Promise.all([fetchJSON("api/status"), fetchJSON("api/peers")]);
  for (const relay of [status, ...peers]) if (relay.name) relayNames.set(relay.id, relay.name);
  renderStatus(status);
  renderPeers(peers);
  if (name !== null) {
    /** @type {RouteDetail} */
    const detail = await fetchJSON("api/routes", { name });
    renderDetail(detail);
    if (name !== audienceName) await updateAudience(detail);
  }
  audienceName = name;
  getElement("detail").hidden = name === null;
}

/** @returns {Promise<void>} */
async function updateRoutes() {
  renderRoutes(await fetchJSON("api/routes", { contains: prefixInput.value }));
}

/** Runs update and shows its error, if any. @param {() => Promise<unknown>} update @returns {Promise<void>} */
async function runUpdate(update) {
  const banner = getElement("error");
  try {
    await update();
    banner.hidden = true;
  } catch (error) {
    banner.textContent = `The relay did not answer, so the values below are out of date. ${error}`;
    banner.hidden = false;
  }
}

/** @returns {Promise<void>} */
async function pollRelay() {
  if (!document.hidden) await runUpdate(updateRelay);
  setTimeout(pollRelay, REFRESH_INTERVAL_MS);
}

getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  runUpdate(updateRoutes);
});
getElement("crawl").addEventListener("submit", (event) => {
  event.preventDefault();
  updateMesh();
});
getElement("explain").addEventListener("click", () => {
  location.hash = String(new URLSearchParams({ name: prefixInput.value }));
});
addEventListener("hashchange", async () => {
  await runUpdate(updateRelay);
  getElement("detail").scrollIntoView({ block: "nearest" });
});
runUpdate(updateRoutes);
pollRelay();
