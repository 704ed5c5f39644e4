# A brief pause of the leader holds a large write for 2 s

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** The leader paused for 0.25 s, while a client at another node wrote 600 kB. That connection got no reply for 2 s. If the leader stayed away, it waited 0.5 s at most.

**Cause.** `sendAhead` in `replica/parcels.go` skips a voter that is silent or barred. `awaitsParcel` waits for every voter that is heard and admitted now. The woken voter never gets the parcel, so the write waits out `parcelPatience`.

**Test.** `sim.TestALargeWriteDoesNotWaitForAVoterThatWasSentNoParcel` is expected to fail, at 2.5 s. It passes if the leader stays away.

**What is left.** No fix has been tried. The write should wait only for voters that were sent its parcel, or send it again. A parcel that is lost in a cut costs as much.
