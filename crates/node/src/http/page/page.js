// Asks for the overview once a second while the tab is visible, and shows it.
// Engines choose the names shown here, so they only ever enter the page as text.

import { chart, grid, strip } from "./draw.js";
import { Series, sum } from "./series.js";

const PACE_MS = 1000;
const TIMEOUT_MS = 12_000;
// More nodes than this are shown as gauges without text.
const MAX_CARDS = 32;
const MAX_ROWS = 8;
const MAX_GRIDS = 6;
// For how long a shard is marked after it has changed hands.
const FRESH_MS = 15_000;
const TONES = { move: "cool", miss: "warm", handover: "good", takeover: "bad", decision: "", end: "", free: "" };

const series = new Series();
const owners = new Map();
let latest;

const byId = (id) => document.getElementById(id);
const numbers = new Intl.NumberFormat("en", { maximumFractionDigits: 2 });
const round = (value) => numbers.format(value < 100 ? value.toPrecision(3) : Math.round(value));
const count = (number, noun) => `${round(number)} ${noun}${number === 1 ? "" : "s"}`;
// Rounded down, so that 100% means all.
const percent = (share, digits = 2) => `${Math.floor(share * 100 * 10 ** digits + 1e-6) / 10 ** digits}%`;
const duration = (ms) => (ms < 1000 ? `${round(ms)} ms` : `${round(ms / 1000)} s`);

function bytes(size) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(size, 1)) / 10));
  return `${round(size / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

function ago(unixMs) {
  const seconds = Math.max(0, (latest.unix_ms - unixMs) / 1000);
  const [unit, length] = [["d", 86_400], ["h", 3600], ["min", 60]].find(([, each]) => seconds >= each) ?? ["s", 1];
  return `${Math.floor(seconds / length)} ${unit} ago`;
}

// An element, from "tag.class" and its children.
function make(what, ...children) {
  const [tag, ...classes] = what.split(".");
  const element = Object.assign(document.createElement(tag), { className: classes.join(" ") });
  element.append(...children);
  return element;
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showState(tone, text) {
  Object.assign(byId("state"), { className: `pill ${tone}`, textContent: text });
}

function showHealth({ members, versions, node }) {
  const silent = members.filter(({ vitals }) => !vitals).length;
  const unready = members.filter(({ vitals }) => vitals && !vitals.ready).length;
  const lost = versions?.filter((it) => it.lost).length;
  const short = versions?.filter((it) => it.copies < it.wanted_copies && !it.lost).length;
  const drives = sum(members, ({ vitals }) => vitals?.troubled_drives ?? 0);
  const troubles = [
    lost && `${count(lost, "version")} lost`,
    silent && `${count(silent, "node")} silent`,
    unready && `${count(unready, "node")} not ready`,
    drives && `${count(drives, "drive")} slow or failing`,
    short && `${count(short, "version")} short of a copy`,
    !versions && "etcd does not answer",
  ].filter(Boolean);
  showState(lost || silent || !versions ? "bad" : troubles.length ? "warm" : "good", troubles.join(" · ") || `${count(members.length, "node")} ready`);
  byId("via").textContent = `seen from ${node}`;
}

function showCharts(answering) {
  const { points } = series;
  const figure = (id, value, format) => (byId(id).textContent = value == null ? "–" : format(value));
  const now = points.at(-1) ?? {};
  figure("p99", now.p99, duration);
  figure("p50", now.p50, duration);
  figure("hits", now.hits, percent);
  figure("missed", sum(answering, (vitals) => vitals.missed_blocks), round);
  figure("turns", now.turns, round);
  figure("traffic", now.sent, (rate) => `${bytes(rate)}/s`);
  const lowest = Math.min(1, ...points.map(({ hits }) => hits ?? 1));
  chart(byId("waits"), points, [["p99", "warm"], ["p50", "good"]], duration);
  chart(byId("ratio"), points, [["hits", "good"]], percent, [[0.99, 0.9, 0.5, 0].find((floor) => floor <= lowest), 1]);
  chart(byId("load"), points, [["turns", "cool"]], round);
}

function showNodes({ members, shards }, answering) {
  const owned = Map.groupBy(shards, ({ owner }) => owner);
  const total = (field) => sum(answering, (vitals) => vitals[field]);
  byId("memory").textContent =
    `memory ${bytes(total("used_bytes"))} of ${bytes(total("capacity_bytes"))} · ` +
    (total("disk_capacity_bytes") ? `disk ${bytes(total("disk_used_bytes"))} of ${bytes(total("disk_capacity_bytes"))} · ` : "") +
    `${count(total("home_sessions"), "session")}, ${round(total("spare_sessions"))} spare`;
  byId("nodes").classList.toggle("many", members.length > MAX_CARDS);
  const card = ({ name, host, draining, vitals }) => {
    const shardCount = count(owned.get(name)?.length ?? 0, "shard");
    const state = !vitals ? "" : draining ? ", draining" : !vitals.ready ? ", not ready" : vitals.troubled_drives ? ", drive in trouble" : "";
    const lines = vitals
      ? [`${bytes(vitals.used_bytes)} of ${bytes(vitals.capacity_bytes)}`, `${count(vitals.home_sessions, "session")}, ${shardCount}`]
      : ["does not answer", shardCount];
    if (vitals?.disk_capacity_bytes) lines.push(`disk ${bytes(vitals.disk_used_bytes)} of ${bytes(vitals.disk_capacity_bytes)}`);
    const tone = !vitals ? "bad" : state ? "warm" : "good";
    const element = make(`div.node.${tone}`, make("b", name + state), ...lines.map((line) => make("span", line)));
    element.style.setProperty("--used", percent(vitals ? vitals.used_bytes / vitals.capacity_bytes : 0));
    element.tip = () => [`${name}${host === name ? "" : ` on ${host}`}${state}`, ...lines].join("\n");
    return element;
  };
  byId("nodes").replaceChildren(...members.map(card));
}

function showDirectory({ members, shards, unix_ms: now }, answering) {
  for (const { shard, owner } of shards) {
    const known = owners.get(shard);
    if (known?.owner !== owner) owners.set(shard, { owner, since: known ? now : 0 });
  }
  const alive = new Set(members.filter(({ vitals }) => vitals).map(({ name }) => name));
  const toneOf = ({ shard, owner }) => (!alive.has(owner) ? "bad" : now - owners.get(shard).since < FRESH_MS ? "warm" : "");
  const shardAt = strip(byId("shards"), shards, toneOf);
  byId("shards").tip = (share) => {
    const it = shardAt(share);
    return it && `shard ${it.shard}, token ${it.token}\nowner ${it.owner}\nbackups ${it.backups.join(", ") || "none"}`;
  };
  byId("directory").textContent =
    `${count(shards.length, "shard")} by owner · ${count(sum(answering, (vitals) => vitals.takeovers), "takeover")} · ` +
    "amber has just changed hands, red has a silent owner";
}

function showModels({ members, versions }) {
  const title = ({ model, version }) => `${model}@${version}`;
  const replicas = members.flatMap(({ name, vitals }) => vitals?.replicas.map((it) => ({ node: name, ...it })) ?? []);
  const [loaded, saved] = [replicas, versions ?? []].map((list) => Map.groupBy(list, title));
  const isWhole = (replica) => replica.loaded_bytes === replica.total_bytes;
  const models = [...new Set([...loaded.keys(), ...saved.keys()])].sort().map((name) => {
    const copies = loaded.get(name) ?? [];
    const record = saved.get(name)?.[0];
    const users = record?.used_on.length;
    return { name, copies, record, users, rank: !copies.length && !users ? 2 : Number(copies.every(isWhole)) };
  });
  const rows = models.sort((a, b) => a.rank - b.rank).map(({ name, copies, record, users }) => {
    const whole = copies.filter(isWhole).length;
    const progress = percent(sum(copies, (it) => it.loaded_bytes) / sum(copies, (it) => it.total_bytes), 0);
    const uses = [users && `in use on ${count(users, "node")}`, whole && `in memory on ${count(whole, "node")}`].filter(Boolean);
    const inMemory =
      whole < copies.length
        ? make("span.pill.warm", `in memory on ${whole} of ${count(copies.length, "node")} · ${progress}`)
        : make(`span.pill.${uses.length ? "good" : ""}`, uses.join(" · ") || "not in use");
    const onDisk = record && [
      ...record.aliases.map((alias) => make("span.pill.cool", alias)),
      make("small", `${bytes(record.bytes)} in ${count(record.shards, "shard")}${record.lost ? "" : ` · saved on ${record.holders.slice(0, 6).join(", ")}${record.holders.length > 6 ? " and more" : ""}`}`),
      make(`span.pill.${["bad", "warm"][record.copies] ?? "good"}`, record.lost ? "lost" : record.copies === 1 ? "1 copy" : `${record.copies} copies`),
    ];
    return make("div.model", make("p", make("b", name), ...(onDisk ?? []), inMemory));
  });
  const none = versions ? "Nothing has been published. Try tensorkeel publish." : "The catalog cannot be read.";
  byId("models").replaceChildren(...(rows.length ? rows : [make("span.dim", none)]));
  // Every rollout under way has its grid, and so does the first of those that are done.
  const shown = Math.min(MAX_GRIDS, models.filter(({ rank }, index) => rank === 0 || (rank === 1 && index === 0)).length);
  models.slice(0, shown).forEach(({ copies }, index) => {
    const canvas = rows[index].appendChild(make("canvas"));
    grid(canvas, copies);
    canvas.tip = (share) => {
      const it = copies[Math.floor(share * copies.length)];
      return it && `${it.node}\n${bytes(it.loaded_bytes)} of ${bytes(it.total_bytes)}`;
    };
  });
}

function sessionButton(session) {
  return Object.assign(make("button", session.name), { onclick: () => explain(session), tip: () => session.namespace });
}

function eventRow({ unix_ms, kind, session, text }) {
  const subject = session ? [sessionButton(session)] : [];
  return make("tr", make("td.dim", ago(unix_ms)), make("td", make(`span.pill.${TONES[kind]}`, kind)), make("td.text", ...subject, text));
}

function hitsRow([name, all]) {
  const [blocks, tokens] = [sum(all, (it) => sum(it.blocks)), sum(all, (it) => it.tokens)];
  const tiers = ["local", "from peers", "from disk"].map((tier, at) => `${percent(sum(all, (it) => it.blocks[at]) / blocks, 1)} ${tier}`);
  return make("tr", make("td.text", make("b", name || "(none)"), " ", make("span.dim", tiers.join(" · "))), make("td.number", `${count(blocks, "block")} found${tokens ? `, ${count(tokens, "token")} saved` : ""}`));
}

function showTables({ hot_sessions: sessions, events }, answering) {
  const fill = (id, rows, none) => byId(id).replaceChildren(...(rows.length ? rows : [make("tr", make("td.dim", none))]));
  const row = ({ session, home, turns_per_s, bytes: size }) =>
    make("tr", make("td.text", sessionButton(session)), make("td.dim", home), make("td.number", bytes(size)), make("td.number", `${turns_per_s.toFixed(1)}/s`));
  fill("sessions", sessions.slice(0, MAX_ROWS).map(row), "No session has had several turns lately.");
  const blocks = ([, all]) => sum(all, (it) => sum(it.blocks));
  const hits = answering.flatMap((vitals) => vitals.hits);
  for (const [id, field] of [["saved", "model"], ["tenants", "tenant"]]) {
    const groups = [...Map.groupBy(hits, (it) => it[field])];
    fill(id, groups.sort((a, b) => blocks(b) - blocks(a)).slice(0, MAX_ROWS).map(hitsRow), "No block has been found yet.");
  }
  byId("tenants").closest("section").hidden = !hits.some(({ tenant }) => tenant);
  // Every kind gets its turn, or frequent moves would hide a rare takeover.
  const kinds = Map.groupBy(events, ({ kind }) => kind);
  const place = (event) => kinds.get(event.kind).indexOf(event);
  const chosen = new Set(events.toSorted((a, b) => place(a) - place(b)).slice(0, MAX_ROWS));
  fill("events", events.filter((event) => chosen.has(event)).map(eventRow), "Nothing has happened yet.");
}

async function explain(session) {
  const show = (...parts) => byId("story").lastChild.replaceChildren(make("h2", session.name, make("small", session.namespace)), ...parts);
  show(make("p.dim", "Asking its holders"));
  if (!byId("story").open) byId("story").showModal();
  try {
    const { shard, record, trouble, events } = await fetchJson(`api/v1/session?${new URLSearchParams(session)}`);
    const copy = ({ node, blocks }, index) => `${node} (${index ? "" : "home, "}${blocks === null ? "silent" : count(blocks, "block")})`;
    show(
      make("p", trouble ?? `${count(record.blocks, "block")}, ${bytes(record.bytes)}, on ${record.copies.map(copy).join(", ")}.`),
      make("p", record?.on_disk ? `${count(record.on_disk.blocks, "block")} can be read from the drives of ${record.on_disk.nodes.join(", ") || "nobody"}.` : ""),
      make("p.dim", shard ? `Shard ${shard.shard} is owned by ${shard.owner} under token ${shard.token}.` : ""),
      make("table", ...events.map((event) => eventRow({ ...event, session: null }))),
    );
  } catch (error) {
    show(make("p", error.message));
  }
}

function show() {
  if (!latest) return;
  const began = performance.now();
  const answering = latest.members.map(({ vitals }) => vitals).filter(Boolean);
  showCharts(answering);
  [showNodes, showDirectory, showModels, showTables].forEach((part) => part(latest, answering));
  performance.clearMeasures("show");
  performance.measure("show", { start: began });
}

addEventListener("resize", show);
addEventListener("pointermove", ({ target, clientX, clientY }) => {
  const [tip, source] = [byId("tip"), target.closest?.(".node, canvas, button")];
  const box = source?.getBoundingClientRect();
  tip.textContent = source?.tip?.((clientX - box.left) / box.width) ?? "";
  tip.hidden = !tip.textContent;
  tip.style.left = `${Math.min(clientX + 12, innerWidth - tip.offsetWidth - 20)}px`;
  tip.style.top = `${clientY + 16}px`;
});

for (;;) {
  const pace = new Promise((resolve) => setTimeout(resolve, PACE_MS));
  if (!document.hidden) {
    const overview = await fetchJson("api/v1/overview").catch((error) => showState("bad", `No answer: ${error.message}`));
    document.querySelector("main").classList.toggle("stale", !overview);
    if (overview) {
      series.add((latest = overview));
      showHealth(overview);
      show();
    }
  }
  await pace;
}
