#!/usr/bin/env python3
"""Wrote two files beside it, with a binary built from 4277865 in $PERCH. Never run it with another.

recovered.tar.gz   b and c were recovered without a, and took a write. Each key has the value "of KEY".
unfinished.tar.gz  c was then killed just as b began a second recovery. That is a race, so check that b opens sealed.
"""
import os, shutil, socket, subprocess, tarfile, tempfile, time

here, work = os.path.dirname(os.path.abspath(__file__)), tempfile.mkdtemp()
os.chdir(work)
with open("cluster.toml", "w") as f:
    f.write('cluster = "4277865"\n')
    for i, n in enumerate("abc"):
        f.write(f'[[node]]\nname="{n}"\nregion="near-{n}"\nvoter=true\n')
        f.write(f'client="127.0.0.1:{22000+i}"\npeer="127.0.0.1:{22010+i}"\nadmin="127.0.0.1:{22020+i}"\n')

def perch(*args): return [os.environ["PERCH"], *args, "--config", "cluster.toml"]
def start(n, log=subprocess.DEVNULL): return subprocess.Popen(perch("serve", "--node", n, "--data", n, "--memory", "1GiB"), stderr=log)
def kill(*nodes):
    for p in nodes: p.kill()
    for p in nodes: p.wait()
def write(key):
    c = socket.create_connection(("127.0.0.1", 22001))
    c.sendall(f'SET {key} "of {key}"\r\n'.encode())
    assert c.recv(64) == b"+OK\r\n"
def pack(name):
    with tarfile.open(f"{here}/{name}.tar.gz", "w:gz") as tar:
        for n in "abc": tar.add(n, filter=lambda f: None if f.name.endswith("RESERVE") else f)

nodes = [start(n) for n in "abc"]
subprocess.check_call(perch("init")); time.sleep(3)
write("before"); time.sleep(1)
kill(*nodes)
nodes = [start(n) for n in "bc"]; time.sleep(2)
subprocess.check_call(perch("recover", "--yes")); time.sleep(3)
write("after")
kill(*nodes)
pack("recovered")

b, c = start("b", subprocess.PIPE), start("c"); time.sleep(2)
command = subprocess.Popen(perch("recover", "--yes"))
for line in b.stderr:
    if b"recovering from a bare majority" in line: break
kill(c, command); time.sleep(0.5)
kill(b)
pack("unfinished")
shutil.rmtree(work)
