// The map and the charts. Text from the cluster only ever goes into text nodes.

import { SPAN } from "./model.js";

function shape(tag, attributes, text = "", hue = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  if (hue) element.style.setProperty("--hue", hue);
  return element;
}

export function duration(ms) {
  if (ms === undefined) return "–";
  if (ms < 1) return "<1 ms";
  return ms < 1000 ? `${Math.round(ms)} ms` : `${+(ms / 1000).toFixed(1)} s`;
}

export function drawMap(svg, model) {
  const places = model.regions.map((region, i, all) => {
    const angle = (2 * Math.PI * i) / all.length, reach = all.length > 1 ? 1 : 0;
    const nodes = model.nodes.filter((n) => n.region === region);
    return { region, nodes, x: 260 + 200 * reach * Math.sin(angle), y: 212 - 160 * reach * Math.cos(angle) };
  });
  const lines = [], labels = [];
  places.forEach((a, i) => places.slice(i + 1).forEach((b) => {
    const trip = model.link(a.region, b.region);
    const leads = [...a.nodes, ...b.nodes].some((n) => n.name === model.leader);
    lines.push(shape("line", { class: `link ${trip === undefined ? "silent" : leads ? "leading" : ""}`, x1: a.x, y1: a.y, x2: b.x, y2: b.y }));
    const along = places.length % 2 ? 0.5 : 0.4; // in an even ring, diagonals share their middle
    if (trip !== undefined) labels.push(shape("text", { class: "trip", x: a.x + (b.x - a.x) * along, y: a.y + (b.y - a.y) * along }, Math.round(trip)));
  }));
  svg.replaceChildren(...lines, ...labels, ...places.flatMap((place) => regionShapes(place, model)));
}

// A region's first node is drawn large, and the others around it.
function regionShapes({ region, nodes, x, y }, model) {
  const outward = y < 212 ? -1 : 1;
  const shapes = nodes.flatMap((node, i) => {
    const side = i % 2 ? 1 : -1, turn = 0.75 * (Math.ceil(i / 2) - 1);
    const [cx, cy, r] = i ? [x + side * 38 * Math.cos(turn), y - outward * 38 * Math.sin(turn), 7] : [x, y, 18];
    return [
      shape("circle", { class: `ring ${node.pulse?.lease ? "held" : ""}`, cx, cy, r: r * 1.2 + 2.5 }),
      shape("circle", { class: `node ${node.pulse?.error ? "gone" : ""}`, cx, cy, r }, "", node.hue),
      shape("text", { class: "star", x: cx, y: cy - 1 }, node.name === model.leader ? "★" : ""),
    ];
  });
  return [...shapes, shape("text", { class: "region", x, y: y + outward * 39 }, region)];
}

// The scale is logarithmic, so that a stall leaves ordinary figures readable.
export function drawChart(svg, model, kind, ticks) {
  const [left, right, top, bottom] = [50, 748, 16, 146], now = performance.now();
  const [least, most] = [ticks[0], 5000];
  const x = (at) => Math.max(left, right - ((now - at) / SPAN) * (right - left));
  const y = (ms) => bottom - (Math.log(Math.max(ms, least) / least) / Math.log(most / least)) * (bottom - top);
  const shapes = ticks.flatMap((ms, i) => [
    shape("line", { class: "grid", x1: left, x2: right, y1: y(ms), y2: y(ms) }),
    shape("text", { class: "axis", x: left - 8, y: y(ms) }, (i ? "" : "≤") + duration(ms)),
  ]);
  for (let ago = 0; ago <= SPAN; ago += SPAN / 6) shapes.push(shape("text", { x: x(now - ago), y: bottom + 14 }, ago ? `−${ago / 1000} s` : "now"));
  for (const { at, text } of model.moments.filter((m) => m.at > now - SPAN)) {
    const caption = x(at) > right - 100 ? { class: "axis", x: x(at) - 5 } : { class: "caption", x: x(at) + 5 };
    shapes.push(shape("line", { class: "moment", x1: x(at), x2: x(at), y1: 0, y2: bottom }), shape("text", { ...caption, y: 6 }, text));
  }
  for (const node of model.nodes) {
    const p99 = (i) => node.points[i]?.[kind]?.p99;
    const d = node.points.map((p, i) => (p99(i) === undefined ? "" : `${p99(i - 1) === undefined ? "M" : "L"}${x(p.at).toFixed(1)} ${y(p99(i)).toFixed(1)}`));
    shapes.push(shape("path", { class: "series", d: d.join("") }, "", node.hue));
  }
  svg.replaceChildren(...shapes);
}
