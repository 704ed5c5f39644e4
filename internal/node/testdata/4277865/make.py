#!/usr/bin/env python3
"""Wrote the files beside it, with a binary built from 4277865 in $PERCH. Never run it with another.

folders.tar.gz  the data folders of voters a, b and c. The log of a ends with writes that were never settled.
stopped.tar.gz  the same folders, after a restart and then a clean stop
backup.perch    a backup from before those writes
*.json          commands, and what that binary answered after it had opened each of those
"""
import json, os, shutil, signal, socket, subprocess, tarfile, tempfile, time

here, work = os.path.dirname(os.path.abspath(__file__)), tempfile.mkdtemp()
os.chdir(work)
with open("cluster.toml", "w") as f:
    f.write('cluster = "4277865"\n')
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
            f"ONCE {p}fence FENCE {len(p)} 0"]

def record(name):
    time.sleep(6)
    c, asked = Conn(), []
    last = c.do("XLEN perch:log")
    asked.append(f"XRANGE perch:log - {last}")
    for p in ("saved:", "tail:"):
        asked += [f"MGET {p}string {p}counter {p}deleted {p}coins {p}committed {p}aborted {p}expired {p}deadline", f"HMGET {p}hash f g",
                  f"SMEMBERS {p}set", f"PEXPIRETIME {p}deadline", f"ONCE {p}token INCRBY {p}coins 5", f"GET {p}coins",
                  f"FENCE {len(p)}"]
    with open(f"{here}/{name}.json", "w") as f:
        f.write("[\n" + ",\n".join(json.dumps({"command": a, "reply": c.do(a)}) for a in asked) + "\n]\n")

nodes = start()
subprocess.check_call(perch("init")); time.sleep(3)
subprocess.check_call(perch("leader", "move", "a"))
c = Conn()
c.do(*writes("saved:"), "SET saved:expired v PX 50")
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
c.send(*writes("tail:")); time.sleep(0.02)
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
