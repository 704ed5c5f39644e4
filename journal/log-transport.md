# The log on machines that are short of time

A dip in a host's network no longer sets the rate of its links: see `peer/datagram/window.go`.
