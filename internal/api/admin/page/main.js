import { Model, sum } from "./model.js";
import { drawChart, drawMap, duration } from "./draw.js";

const REDRAW = 200; // ms
const byId = (id) => document.getElementById(id);
const count = (n) => (n === undefined ? "–" : Math.round(n).toLocaleString("en"));

let model;

const source = new EventSource("page/events");
source.addEventListener("cluster", ({ data }) => start(JSON.parse(data)));
source.addEventListener("pulse", ({ data }) => model.take(JSON.parse(data)));
setInterval(() => model && draw(), REDRAW);

function start(cluster) {
  model = new Model(cluster);
  document.title = `Perch ${cluster.name}`;
  byId("cluster").textContent = cluster.name;
  byId("traffic").hidden = !cluster.controls;
  // The rows last, so that a button is not replaced between press and release.
  byId("nodes").replaceChildren();
  for (const node of model.nodes) {
    node.row = byId("nodes").insertRow();
    node.row.dataset.node = node.name;
    node.row.style.setProperty("--hue", node.hue);
    fill(node.row, [...nodeCells(node), ["", "number"]]);
    if (cluster.controls) node.row.lastChild.append(faultButton(node, "pause", "Pause"), faultButton(node, "cut", "Cut off"));
  }
}

function faultButton(node, action, label) {
  const button = Object.assign(document.createElement("button"), { textContent: label, className: action, title: "for five seconds" });
  button.onclick = async () => {
    const enable = (on) => byId("nodes").querySelectorAll("button").forEach((b) => (b.disabled = !on));
    enable(false);
    model.note(`you ${label.toLowerCase()} ${node.name}`, "dim", `${label.toLowerCase()} ${node.name}`);
    if (await act(action, node.name)) model.note(`the fault of ${node.name} ends`, "dim");
    enable(true);
  };
  return button;
}

byId("traffic").onclick = async ({ currentTarget: button }) => {
  const on = button.ariaPressed !== "true";
  if (await act(on ? "start-traffic" : "stop-traffic", "all")) button.ariaPressed = on;
};

async function act(action, node) {
  try {
    const response = await fetch(`page/act/${action}/${node}`, { method: "POST" });
    if (response.ok) return true;
    model.note(await response.text(), "bad");
  } catch (error) {
    model.note(error.message, "bad");
  }
}

// fill sets a row's cells from pairs of text and class, leaving alone what is the same.
function fill(row, cells) {
  cells.forEach(([text, className = ""], i) => {
    const cell = row.cells[i] ?? row.insertCell();
    if (cell.textContent !== text) cell.textContent = cell.title = text;
    cell.className = className;
  });
}

function fillTable(body, rows) {
  rows.forEach((cells, i) => fill(body.rows[i] ?? body.insertRow(), cells));
  while (body.rows.length > rows.length) body.deleteRow(-1);
}

function draw() {
  drawHeader();
  drawMap(byId("map"), model);
  drawChart(byId("writes"), model, "writes", [10, 30, 100, 300, 1000, 3000]);
  drawChart(byId("reads"), model, "reads", [1, 10, 100, 1000]);
  for (const node of model.nodes) fill(node.row, nodeCells(node));
  fillTable(byId("edges"), model.edges.map(edgeCells));
  byId("edge-list").hidden = !byId("edges").rows.length;
  fillTable(byId("roster"), (model.foremost?.roster ?? []).map(rangeCells));
  fillTable(byId("events"), model.events.map((e) => [[clock(e.at), "time"], [e.text, e.tone]]));
}

const clock = (date) => `${date.toLocaleTimeString("en-GB")}.${Math.floor(date.getMilliseconds() / 100)}`;

function drawHeader() {
  const rate = (kind) => count(sum(model.nodes.map((n) => n.points.at(-1)?.[kind]?.rate ?? 0)));
  const [text, tone] = health();
  Object.assign(byId("health"), { textContent: text, className: `pill ${tone}` });
  document.body.classList.toggle("lost", lost());
  byId("leader").textContent = model.leader || "none";
  byId("leases").textContent = `${model.up.filter((n) => n.pulse.lease).length} of ${model.nodes.length}`;
  byId("released").textContent = count(model.foremost?.released);
  byId("read-rate").textContent = rate("reads");
  byId("write-rate").textContent = rate("writes");
}

// A server that is paused keeps its connection, and only falls silent.
const lost = () => model.nodes.every((n) => !(n.points.at(-1)?.at > performance.now() - 3000));

function health() {
  const unready = model.nodes.filter((n) => !n.pulse?.ready).length;
  if (lost()) return ["no word from this page’s server", "bad"];
  if (model.leader === null) return ["connecting", "dim"];
  if (!model.leader) return ["no leader", "bad"];
  const short = model.nodes.some((n) => n.pulse?.shortage) ? ", with a share short of copies" : "";
  if (unready) return [`serving, without ${unready} of ${model.nodes.length} nodes${short}`, "warn"];
  return short ? [`serving${short}`, "warn"] : ["healthy", "good"];
}

function nodeCells({ name, region, voter, share, completes, pulse, points }) {
  const up = pulse && !pulse.error;
  const failed = points.at(-1)?.failed;
  const figures = (kind) => {
    const { rate, p50, p99 } = points.at(-1)?.[kind] ?? {};
    return [count(rate), duration(p50), duration(p99)].map((text) => [text, "number"]);
  };
  ({ voter, share, completes } = model.foremost?.members?.find((m) => m.name === name) ?? { voter, share });
  const role = (what) => (share ? `${what} ${share}` : what);
  return [
    [name, "name"], [region], name === model.leader ? [role("leader"), "good"] : [role(voter ? "voter" : completes ? "keeper" : "reader")],
    !up ? ["–", "lease"] : pulse.lease ? ["held", "lease good"] : ["none", "lease warn"],
    [count(up ? pulse.released : undefined), "number"], ...figures("reads"), ...figures("writes"),
    [count(failed), failed ? "number failed bad" : "number"], stateCell(pulse),
  ];
}

function stateCell(pulse) {
  if (!pulse) return ["", "state"];
  if (pulse.error) return [pulse.error, "state bad"];
  const trouble = pulse.waiting || (pulse.bad_clock && "its clock is outside its bound")
    || (pulse.contradicted && `writes went by other old values than it had: see ${pulse.contradicted}`) || pulse.shortage;
  return trouble ? [trouble, "state warn"] : ["ready", "state dim"];
}

function edgeCells({ name, region, hits_per_second: hits, misses_per_second: misses, cache_bytes, why_idle, isSum }) {
  const share = hits + misses ? `${((100 * hits) / (hits + misses)).toFixed(1)}%` : "–";
  const state = isSum ? "" : (why_idle ?? "caching");
  return [[name], [region], [count(hits + misses), "number"], [share, "number"], [`${count(cache_bytes / 2 ** 20)} MiB`, "number"], [state, "state long dim"]];
}

function rangeCells({ start, end, responders, pinned }) {
  const isPrefix = start && end === start.slice(0, -1) + String.fromCharCode(start.charCodeAt(start.length - 1) + 1);
  const keys = isPrefix ? `${start}*` : start || end ? `${start || "(start)"} … ${end || "(end)"}` : "all keys";
  return [[keys, "keys"], [responders.join(", ").replace("*", "every node")], [pinned ? "pinned" : "", "dim"]];
}
