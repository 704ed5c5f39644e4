// A socket.io server for each port, with one player each. They are joined by the Redis adapter in each of its three forms.
import { once } from "node:events";
import { createServer } from "node:http";
import { createAdapter, createShardedAdapter } from "@socket.io/redis-adapter";
import Redis from "ioredis";
import { createClient } from "redis";
import { Server } from "socket.io";
import { io as connect } from "socket.io-client";

const nodeRedis = (port) => createClient({ socket: { port } }).connect();
const forms = {
  ioredis: [createAdapter, (port) => new Redis(port)],
  "node-redis": [createAdapter, nodeRedis],
  sharded: [createShardedAdapter, nodeRedis],
};

async function start(name, port) {
  const [adapter, open] = forms[name];
  const subscriber = await open(port);
  const http = createServer().listen(0, "127.0.0.1");
  await once(http, "listening");
  const server = new Server(http, { adapter: adapter(await open(port), subscriber, { key: name, channelPrefix: name }) });
  server.on("connection", (socket) => socket.join("lobby"));
  const player = connect(`http://127.0.0.1:${http.address().port}`);
  await new Promise((connected) => player.on("connect", connected));
  await subscriber.ping(); // Its subscriptions came before this.
  return { server, player };
}

for (const name in forms) {
  const all = await Promise.all(process.argv.slice(2).map((port) => start(name, Number(port))));
  const each = (event) => Promise.all(all.map(({ player }) => new Promise((heard) => player.once(event, heard))));
  let heard = 0;
  for (const { server } of all) {
    const news = each("news");
    server.to("lobby").emit("news", "hello");
    heard += (await news).filter((text) => text === "hello").length;
  }
  const found = await all[0].server.fetchSockets();
  const kicked = each("disconnect");
  all[0].server.in("lobby").disconnectSockets();
  console.log(name, "heard", heard, "found", found.length, "kicked", (await kicked).length);
}
process.exit(0);
