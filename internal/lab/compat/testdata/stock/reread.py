"""This loses a transaction of reads once, so that redis-py times out. See slow_test.go."""
import sys
import time

import redis

region = "use"
sentinels = [(address.split(":")[0], int(address.split(":")[1])) for address in sys.argv[1:]]
user = password = ca_file = None

# PAGE

lost = False
send = redis.Connection.send_packed_command


def send_or_lose(connection, command, *args, **options):
    global lost
    if not lost and b"\r\nEXEC\r\n" in b"".join(command):
        lost = True
    else:
        send(connection, command, *args, **options)


redis.Connection.send_packed_command = send_or_lose
while True:
    try:
        writer.set("coins", 60)
        lost = False
        [coins] = reading(lambda: reader.pipeline().get("coins"))
        if lost:
            print("lost once, then read", int(coins))
            break
    except redis.RedisError:  # A busy machine may fail a command.
        time.sleep(0.1)
