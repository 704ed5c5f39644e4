# A brief pause of the leader holds a large write for 2 s

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** The leader paused for 0.25 s, while a client at another node wrote 600 kB. That connection got no reply for 2 s. If the leader stayed away, it waited 0.5 s at most.

**Cause.** `sendAhead` in `replica/parcels.go` skips a voter that is silent or barred. `awaitsParcel` waits for every voter that is heard and admitted now. The woken voter never gets the parcel, so the write waits out `parcelPatience`.

**Fix.** A write waits only for voters that can still be expected to get its parcel. A voter drops out if, since the parcel was made, it has been silent or barred, has restarted, or has lost its way to or from the origin (`watchParcels`).
On real processes the connection now goes on 0.67 to 0.77 s after the pause begins.

**Test.** `sim.TestALargeWriteDoesNotWaitForAVoterThatWasSentNoParcel` took 2.5 s before. Two cases of `TestALargeWriteDoesNotWaitForAParcelThatIsLost`, both cuts, took 2.2 s.

**Cost.** Such a voter is sent the write whole, on the log's lane. To send the parcel again would spare that lane, but would double the bytes wherever the first was only held up.
A voter that has no room for a parcel does not say so, and is still awaited for 2 s. That takes 32 MiB of parcels within 8 s.
