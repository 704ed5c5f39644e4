// What the page knows: each node's last pulse, and the recent past.

export const SPAN = 60_000; // of the charts, in ms
const WINDOW = 1000; // that each point of a chart sums up
const HANDOVER = 500;
const MOST_EVENTS = 200;
const HUES = ["#2f7de1", "#e07b26", "#8b5cd6", "#d9468b", "#21a366", "#17a2b8", "#a9882b"];

export class Model {
  events = []; // newest first
  moments = []; // to mark in the charts
  leader = null; // "" when there is none, and null until that is known
  ledAt = -Infinity;

  constructor({ nodes, bounds_ms }) {
    this.bounds = bounds_ms;
    this.regions = [...new Set(nodes.map((n) => n.region))];
    this.nodes = nodes.map((n) => ({ ...n, hue: HUES[this.regions.indexOf(n.region) % HUES.length], samples: [], points: [] }));
  }

  // up lists the nodes whose last word was an answer.
  get up() {
    return this.nodes.filter((n) => n.pulse && !n.pulse.error);
  }

  // foremost is the pulse of the node that has seen the most chosen.
  get foremost() {
    return this.up.map((n) => n.pulse).reduce((a, b) => (a && a.chosen >= b.chosen ? a : b), null);
  }

  // edges lists those that the nodes name, and then a sum of each node's others. One that has changed nodes is listed once.
  get edges() {
    return this.regions.flatMap((region) => {
      const reports = this.up.filter((n) => n.region === region && n.pulse.edges).map((n) => n.pulse.edges);
      const named = new Map(reports.flatMap((r) => r.busiest ?? []).map((edge) => [edge.name, edge]));
      const sums = reports.filter((r) => r.others).map((r) => ({ ...r.sum, name: `${r.others} more`, isSum: true }));
      return [...[...named.values()].sort((a, b) => a.name.localeCompare(b.name)), ...sums].map((edge) => ({ ...edge, region }));
    });
  }

  note(text, tone = "", moment = "") {
    this.events = [{ at: new Date(), text, tone }, ...this.events].slice(0, MOST_EVENTS);
    const now = performance.now();
    this.moments = this.moments.filter((m) => m.at > now - SPAN);
    if (moment) this.moments.push({ at: now, text: moment });
  }

  take(pulse) {
    const node = this.nodes.find((n) => n.name === pulse.name);
    if (node.pulse) this.noteChanges(node.pulse, pulse);
    node.pulse = pulse;
    this.measure(node, performance.now());
    if (this.nodes.every((n) => n.pulse)) this.findLeader();
  }

  noteChanges(was, is) {
    if (is.error && !was.error) this.note(`${is.name} does not answer`, "bad");
    else if (was.error && !is.error) this.note(`${is.name} answers again${is.lease ? ", and holds a lease" : ""}`);
    else if (was.lease && !is.lease) this.note(`${is.name} has no lease, and answers no reads by itself`, "warn");
    else if (is.lease && !was.lease) this.note(`${is.name} holds a lease`, "good");
  }

  // One node's word is not enough: one that is cut off may believe anything.
  findLeader() {
    const voters = (this.foremost?.members ?? []).filter((m) => m.voter).map((m) => m.name);
    const votes = this.up.filter((n) => voters.includes(n.name) && n.pulse.joined).map((n) => n.pulse.leader);
    const leader = votes.find((name) => votes.filter((v) => v === name).length > voters.length / 2) ?? "";
    // Pulses are not taken at one instant, so a handover looks for a moment like no leader.
    if (leader) this.ledAt = performance.now();
    else if (performance.now() - this.ledAt < HANDOVER) return;
    if (leader !== this.leader) this.note(leader ? `${leader} leads` : "no leader that a majority follows", leader ? "good" : "warn");
    this.leader = leader;
  }

  // measure adds a point, from how the node's counts have grown within the window.
  measure(node, at) {
    const { error, reads, writes, failed } = node.pulse;
    const last = node.samples.at(-1);
    if (error || (last && sum(reads) + sum(writes) < sum(last.reads) + sum(last.writes))) node.samples = []; // gone, or restarted
    if (!error) node.samples.push({ at, reads, writes, failed });
    while (node.samples[1]?.at <= at - WINDOW) node.samples.shift();
    const [first, second] = node.samples;
    const figures = (kind) => this.summarize(node.pulse[kind].map((n, i) => n - first[kind][i]), at - first.at);
    node.points = node.points.filter((p) => p.at > at - SPAN);
    node.points.push(second ? { at, reads: figures("reads"), writes: figures("writes"), failed: (1000 * (failed - first.failed)) / (at - first.at) } : { at });
  }

  summarize(counts, ms) {
    return { rate: (1000 * sum(counts)) / ms, p50: this.quantile(counts, 0.5), p99: this.quantile(counts, 0.99) };
  }

  // quantile is in ms, and undefined if nothing was counted.
  quantile(counts, q) {
    let rank = q * sum(counts);
    for (const [i, count] of counts.entries()) {
      if (count > 0 && rank <= count) {
        const low = this.bounds[i - 1] ?? 0;
        return low + (((this.bounds[i] ?? low) - low) * rank) / count;
      }
      rank -= count;
    }
  }

  // link gives the shortest round trip between two regions' nodes, or none if all are silent.
  link(a, b) {
    const from = (here, there) => this.up.filter((n) => n.region === here).flatMap((n) => n.pulse.peers ?? [])
      .filter((p) => !p.silent && this.nodes.find((n) => n.name === p.name)?.region === there).map((p) => p.round_trip_ms);
    const [out, back] = [from(a, b), from(b, a)];
    return out.length && back.length ? Math.min(...out, ...back) : undefined;
  }
}

export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
