# Replies that nobody awaited blocked forwarded reads long after a burst

Status: fixed.

Found by a tester of forwarded reads.

**How it showed.** For 20 s, clients asked for more than the link to another region carries. For 40 s after they had stopped, every forwarded read took 1.4 s in place of 0.2.

**Cause.** A caller gives up after `link.Timeout`, but never tells the responder. The tunnel queued up to 64 MiB of requests, and each was answered, however old. One frame's requests were also all answered at once, which could make tens of megabytes.

**Fix.** A `link.Session` now takes each frame as it arrives, and notes the time. It begins a request only while no frame of replies waits, and declines one that has waited for half of the time-out. With the whole time-out, all that an overloaded link carried would come too late.
That covers facts too, and changes no message. Reads were slow for 4 s after that load.

The caller could have held back its frames while some were unacknowledged. That bounds the requests, but not their replies.

**Test.** `link.TestASessionMakesNoRepliesThatWouldComeTooLate`.
