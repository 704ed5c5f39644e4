#!/usr/bin/env python3
"""Wrote the files beside it, with a binary built from 6106633 in $PERCH. Never run it with another.

folders.tar.gz  the data folders of voters a, b and c. The log of a ends with writes that were never settled.
stopped.tar.gz  the same folders, after a restart and then a clean stop
backup.perch    a backup from before those writes
*.json          commands, and what that binary answered after it had opened each of those
"""
import hashlib, json, os, shutil, signal, socket, subprocess, tarfile, tempfile, time

here, work = os.path.dirname(os.path.abspath(__file__)), tempfile.mkdtemp()
os.chdir(work)
with open("cluster.toml", "w") as f:
    f.write('cluster = "6106633"\n')
    for i, n in enumerate("abc"):
        f.write(f'[[node]]\nname="{n}"\nregion="near-{n}"\nvoter=true\n')
        f.write(f'client="127.0.0.1:{22000+i}"\npeer="127.0.0.1:{22010+i}"\nadmin="127.0.0.1:{22020+i}"\n')

def perch(*args): return [os.environ["PERCH"], *args, "--config", "cluster.toml"]
def start(): return [subprocess.Popen(perch("serve", "--node", n, "--data", n, "--memory", "1GiB"), stderr=subprocess.DEVNULL) for n in "abc"]
def kill(nodes):
    for p in nodes: p.kill(); p.wait()

def pack(name):
    with tarfile.open(f"{here}/{name}.tar.gz", "w:gz") as tar:
        for n in "abc": tar.add(n, filter=lambda f: None if f.name.endswith("RESERVE") else f)

class Conn:
    def __init__(self): self.f = socket.create_connection(("127.0.0.1", 22000)).makefile("rwb")
    def send(self, *lines):
        for line in lines:
            words = line.split()
            self.f.write(f"*{len(words)}\r\n".encode() + b"".join(f"${len(w)}\r\n{w}\r\n".encode() for w in words))
        self.f.flush()
    def reply(self):  # as Go prints it
        line = self.f.readline().decode().rstrip()
        kind, rest = line[0], line[1:]
        assert kind != "-", line
        if kind in "+:-": return rest
        if rest == "-1": return "<nil>"
        if kind == "$": return self.f.read(int(rest) + 2)[:-2].decode()
        return "[" + " ".join(self.reply() for _ in range(int(rest))) + "]"
    def do(self, *lines):
        for line in lines: self.send(line); last = self.reply()
        return last

def writes(p):
    return [f"SET {p}string text", f"APPEND {p}string -more", f"INCRBY {p}counter 7", f"HSET {p}hash f 1 g 2", f"HINCRBY {p}hash f 4",
            f"SADD {p}set x y", f"SREM {p}set y", f"SET {p}deadline v PXAT 4102444800000", f"SET {p}deleted v", f"DEL {p}deleted",
            f"ONCE {p}token INCRBY {p}coins 5", f"ONCE {p}token INCRBY {p}coins 5", f"XADD perch:log * event {p}",
            f"ONCE {p}fence FENCE {len(p)} 0", f"RPUSH {p}list x y z", f"LPOP {p}list", f"ZADD {p}zset 2 x 1.5 y", f"PUBLISH {p}channel news",
            f"HDEL {p}large-hash member-7", f"SPOP {p}large-set 5", f"ZINCRBY {p}large-zset 0.5 member-9", f"LSET {p}large-list 700 changed",
            f"COPY {p}large-set {p}copy", f"RENAME {p}copy {p}renamed", f"COPY {p}large-hash {p}freed", f"DEL {p}freed",
            f"EVAL {script(p)} 1 {p}scripted 3", f"EVAL return(redis.call('SET',KEYS[1],math.random(1e9)..redis.call('TIME')[1])) 1 {p}drawn",
            in_session(p, 1), in_session(p, 2), in_session(p, 2)]

def script(p): return f"return(redis.call('INCRBY',KEYS[1],ARGV[1]))--{p}"
def in_session(p, n): return f"ONCE {p}session TICK {tick} SEQ {n} FLOOR 1 INCRBY {p}numbered {n}"
def digest(command, key, more=""): return f"EVAL_RO return(redis.sha1hex(table.concat(redis.call('{command}',KEYS[1]{more}),','))) 1 {key}"

def large(p):
    def members(form): return " ".join(form.format(i) for i in range(800))
    return [f"HSET {p}large-hash " + members("member-{0} {0}"), f"SADD {p}large-set " + members("member-{0}"),
            f"ZADD {p}large-zset " + members("{0} member-{0}"), f"RPUSH {p}large-list " + members("member-{0}")]

def record(name):
    time.sleep(6)
    c, asked = Conn(), []
    last = c.do("XLEN perch:log")
    entries = [f"XRANGE perch:log {n} {n}" for n in range(1, int(last) + 1)]
    asked += [e for e in entries if len(c.do(e)) < 2000]  # The running hash covers the long ones.
    for p in ("saved:", "tail:"):
        asked += [f"MGET {p}string {p}counter {p}deleted {p}coins {p}committed {p}aborted {p}expired {p}deadline", f"HMGET {p}hash f g",
                  f"SMEMBERS {p}set", f"PEXPIRETIME {p}deadline", f"ONCE {p}token INCRBY {p}coins 5", f"GET {p}coins",
                  f"FENCE {len(p)}", f"LRANGE {p}list 0 -1", f"ZRANGE {p}zset 0 -1", f"EXISTS {p}copy {p}freed",
                  digest("HGETALL", p + "large-hash"), digest("SMEMBERS", p + "large-set"), digest("SMEMBERS", p + "renamed"),
                  digest("ZRANGE", p + "large-zset", ",0,-1,'WITHSCORES'"), digest("LRANGE", p + "large-list", ",0,-1"),
                  f"HLEN {p}large-hash", f"SCARD {p}large-set", f"ZCOUNT {p}large-zset 100 600", f"RPUSH {p}large-list more", f"RPOP {p}large-list"]
        if p == "saved:" or name == "folders":
            asked += [f"EVALSHA {hashlib.sha1(script(p).encode()).hexdigest()} 1 {p}scripted 0", in_session(p, 1), in_session(p, 2)]
        asked.append(f"MGET {p}scripted {p}drawn {p}numbered")
    with open(f"{here}/{name}.json", "w") as f:
        f.write("[\n" + ",\n".join(json.dumps({"command": a, "reply": c.do(a)}) for a in asked) + "\n]\n")

nodes = start()
subprocess.check_call(perch("init")); time.sleep(3)
subprocess.check_call(perch("leader", "move", "a"))
c = Conn()
tick = c.do("LASTTICK")
c.do(*large("saved:"), *writes("saved:"), "SET saved:expired v PX 50")
c.do("WATCH saved:string", "MULTI", "INCR saved:committed", "SADD saved:other x", "EXEC")
c.do("WATCH saved:counter"); Conn().do("INCR saved:counter"); c.do("MULTI", "INCR saved:aborted", "EXEC")
time.sleep(1.5)
subprocess.check_call(perch("backup", "backup.perch"))
intact, broken = Conn(), Conn()
intact.do("WATCH saved:string", "MULTI", "INCR tail:committed", "SADD tail:other x")
broken.do("WATCH tail:counter", "MULTI", "INCR tail:aborted")
time.sleep(3)
for p in nodes[1:]: p.send_signal(signal.SIGSTOP)
time.sleep(0.02)
c.send(*large("tail:"), *writes("tail:")); time.sleep(0.05)
intact.send("EXEC"); time.sleep(0.02)
broken.send("EXEC"); time.sleep(0.3)
kill(nodes)
pack("folders")
shutil.copy("backup.perch", here)

nodes = start(); record("folders")
for p in nodes: p.terminate()
for p in nodes: assert p.wait() == 0
pack("stopped")
for n in "abc": shutil.rmtree(n)
nodes = start()
subprocess.check_call(perch("restore", "backup.perch")); record("backup"); kill(nodes)
shutil.rmtree(work)
