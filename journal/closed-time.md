# Closed time

## The problem
A read that met a due key went [through the log](overdue-keys.md), and held up its connection for a write's time. With a tenth of reads on keys of 2 to 20 s, in-order read p99 was 468 ms, beside a `PING` of 0.8.

## The design
It is rule R33 of [the protocol](../docs/protocol.md#closed-time), from feature level 4.
