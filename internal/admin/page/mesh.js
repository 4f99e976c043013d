// @ts-check
// Draws the mesh as SVG. Names enter it only as text nodes.

/**
 * @typedef {{peer: string, state: string, rtt_ns: number}} MeshLink
 * @typedef {{name: string, id: number, state: string, version?: string, sessions: number, links?: MeshLink[]}} MeshRelay
 * @typedef {{relay: MeshRelay, x: number, y: number, forceX: number, forceY: number, degree: number}} Point
 * @typedef {{from: Point, to: Point, link: MeshLink}} Edge
 */

const WIDTH = 1200;
const HEIGHT = 600;
const MARGIN = 50;
const ITERATION_COUNT = 250;
/** Above this number of relays, only those with many links or a problem have a label. The others have their tooltips. */
const MAX_LABEL_COUNT = 80;

/** @param {string} tagName @param {Record<string, string | number>} attributes @param {(Node | string)[]} children @returns {SVGElement} */
function createShape(tagName, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/** Returns each link once, with the state that is not up if its ends differ. @param {Point[]} points @returns {Edge[]} */
function collectEdges(points) {
  const pointsByName = new Map(points.map((point) => [point.relay.name, point]));
  /** @type {Map<string, Edge>} */
  const edges = new Map();
  for (const from of points) {
    for (const link of from.relay.links ?? []) {
      const [to, key] = [pointsByName.get(link.peer), JSON.stringify([from.relay.name, link.peer].sort())];
      if (to && (!edges.has(key) || link.state !== "up")) edges.set(key, { from, to, link });
    }
  }
  for (const { from, to } of edges.values()) for (const end of [from, to]) end.degree++;
  return [...edges.values()];
}

/** @param {Point} from @param {Point} to @param {(distance: number) => number} getAttraction @returns {void} */
function applyForce(from, to, getAttraction) {
  const [deltaX, deltaY] = [to.x - from.x, to.y - from.y];
  const distance = Math.max(Math.sqrt(deltaX * deltaX + deltaY * deltaY), 0.01);
  const scale = getAttraction(distance) / distance;
  from.forceX += deltaX * scale;
  from.forceY += deltaY * scale;
  to.forceX -= deltaX * scale;
  to.forceY -= deltaY * scale;
}

/** Places the points by the method of Fruchterman and Reingold. A slow link pulls less, so regions form clusters. @param {Point[]} points @param {Edge[]} edges @returns {void} */
function computeLayout(points, edges) {
  const size = Math.sqrt(points.length);
  /** @param {number} distance @returns {number} */
  const getRepulsion = (distance) => -1 / distance;
  for (let iteration = 0; iteration < ITERATION_COUNT; iteration++) {
    for (const [index, point] of points.entries()) {
      for (const other of points.slice(index + 1)) applyForce(point, other, getRepulsion);
    }
    for (const { from, to, link } of edges) applyForce(from, to, (distance) => distance ** 2 / (1 + (link.rtt_ns / 10e6) ** 2));
    for (const point of points) {
      const [forceX, forceY] = [point.forceX - point.x, point.forceY - point.y]; // The pull to the center keeps partitions in view.
      const scale = Math.min(1, (size * 0.2 * (1 - iteration / ITERATION_COUNT)) / Math.hypot(forceX, forceY));
      Object.assign(point, { x: point.x + forceX * scale, y: point.y + forceY * scale, forceX: 0, forceY: 0 });
    }
  }
  for (const [axis, length] of /** @type {const} */ ([["x", WIDTH], ["y", HEIGHT]])) {
    const [low, high] = [Math.min(...points.map((point) => point[axis])), Math.max(...points.map((point) => point[axis]))];
    for (const point of points) point[axis] = high - low < 0.01 ? length / 2 : MARGIN + ((point[axis] - low) / (high - low)) * (length - 2 * MARGIN);
  }
}

/** @param {MeshRelay[]} relays @returns {{picture: SVGElement, summary: string}} */
export function drawMesh(relays) {
  const goldenAngle = Math.PI * (3 - Math.sqrt(5));
  const points = relays.map((relay, index) => ({
    relay, x: Math.sqrt(index + 1) * Math.cos(index * goldenAngle), y: Math.sqrt(index + 1) * Math.sin(index * goldenAngle), forceX: 0, forceY: 0, degree: 0,
  }));
  const edges = collectEdges(points);
  computeLayout(points, edges);
  const lines = edges.map(({ from, to, link }) => createShape("line", { x1: from.x, y1: from.y, x2: to.x, y2: to.y, class: link.state === "up" ? "up" : "failed" },
    createShape("title", {}, `${from.relay.name} – ${to.relay.name}: ${link.state}, ${(link.rtt_ns / 1e6).toFixed(1)} ms`)));
  const minLabelDegree = points.map((point) => point.degree).sort((a, b) => b - a)[MAX_LABEL_COUNT / 2] ?? 0;
  /** @type {Point[]} */
  const labeled = [];
  const nodes = points.toSorted((a, b) => a.degree - b.degree).map((point) => {
    const { relay, x, y, degree } = point;
    const description = relay.state ? `${relay.state}, ${relay.sessions} client sessions, build ${relay.version}` : "its admin server did not answer";
    const kind = relay.state === "ready" ? "ready" : relay.state ? "failed" : "silent";
    const isCovered = labeled.some((other) => Math.abs(other.x - x) < 30 && Math.abs(other.y - y) < 10);
    const hasLabel = !isCovered && (points.length <= MAX_LABEL_COUNT || degree > minLabelDegree || kind === "failed");
    if (hasLabel) labeled.push(point);
    return createShape("g", { class: kind }, createShape("title", {}, `${relay.name}: ${description}`),
      createShape("circle", { cx: x, cy: y, r: Math.min(3 + Math.sqrt(degree), 10) }), ...(hasLabel ? [createShape("text", { x, y: y - 12 }, relay.name)] : []));
  });
  const [silentCount, unreadyCount] = [relays.filter(({ state }) => !state).length, relays.filter(({ state }) => state && state !== "ready").length];
  const summary = `${relays.length} relays, of which ${unreadyCount} are not ready (red) and ${silentCount} did not answer (gray); ` +
    `${edges.length} links, of which ${edges.filter(({ link }) => link.state !== "up").length} are not up (red)`;
  return { picture: createShape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": summary }, ...lines, ...nodes), summary };
}
