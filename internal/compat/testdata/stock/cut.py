"""This sends one pipeline through redis-py, and loses its last two commands once. See cut_test.go."""
import socket
import sys

region = "use"
sentinels = [(address.split(":")[0], int(address.split(":")[1])) for address in sys.argv[1:]]
user = password = ca_file = None

# PAGE

send = socket.socket.sendall


def send_lossily(self, data):
    cut = bytes(data).find(b"*3\r\n$3\r\nSET")
    if cut > 0:
        socket.socket.sendall = send
        data = data[:cut]
    send(self, data)


socket.socket.sendall = send_lossily
resender = sentinel.master_for(region, **options, retry=Retry(NoBackoff(), 8), retry_on_error=[ConnectionError, TimeoutError])
try:
    resender.pipeline(transaction=False).incr("redis-py").set("lost", "x").set("lost", "y").execute()
except Exception as error:
    print("the pipeline failed:", repr(error))
