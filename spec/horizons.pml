/*
 * Horizons (R32): one write is released without the receipt of a holder of timed grants.
 * README.md says what is abstracted.
 *
 * The properties are the two assertions in Read. While the holder's clock keeps its bound, no read misses a write that
 * was released before it arrived. However slow that clock is, none misses a write that had been proved.
 */

#ifndef END
#define END 3              /* the releaser's clock runs from 0 to here */
#endif
#ifndef SLOW
#define SLOW 1             /* how far the holder's clock is behind that */
#endif
#ifndef FLAW
#define FLAW None
#endif

#define BOUND 1            /* max_clock_offset */

/* Each flaw weakens one clause. Search for its name to find the clause. */
mtype:flaws = {
	None, HorizonFalls, HoldingFalls, ReleaseAtAnyBallot, NoWaitForHorizon, NoWaitForBound, NoWaitForStop,
	PlainLapses, CountUncovered, CoverAtAnyBallot, CountWithoutGrant, NoTimedFloor,
	TicketBeforeWait, ProofByOwnClock, ProofWithoutStop, NeverLapses, NeverWaits
}
#define flawed(f) (FLAW == f)

byte now
#define holderClock (now - SLOW)

proctype Time() {
	do
	:: d_step { now < END -> now++ }
	od
}

/* ---- The write ------------------------------------------------------------- */

/* What a node holds in the write's slot. LOSER is another entry, from an earlier ballot. */
#define NOTHING 0
#define LOSER   1
#define WRITE   2

byte stop                  /* or zero */
byte received              /* by the holder, which keeps its marks (R7) */
bool exposed               /* it has seen the write chosen, and spent its stamp to meet a floor */

proctype Receive() {
	do
	:: d_step { received == NOTHING -> received = LOSER }
	:: d_step { received < WRITE -> received = WRITE }
	:: d_step { received == WRITE && !exposed -> exposed = true }
	od
}

/* ---- The voter --------------------------------------------------------------- */

/* The majority that releases and the one by which the holder reads share a voter. The others may say anything, so only it is here. */

/* Debts, from the least that a release needs to the most. */
#define NONE       0
#define TIMED      1
#define PLAIN      2
#define UNREPORTED 3

#define UNKNOWN 255

byte highest            /* what the voter has ever held */
byte held               /* what its horizon states */
byte until
byte debt = TIMED
bool floor              /* of that debt: it is at the write's slot */

/* A release may use any report ever sent. */
byte needs = UNREPORTED
byte first = UNKNOWN    /* the first horizon given with the write */

inline report() {
	if
	:: highest != NOTHING && debt < needs -> needs = debt
	:: else
	fi
	if
	:: first == UNKNOWN && held >= (flawed(ReleaseAtAnyBallot) -> LOSER : WRITE) -> first = until
	:: else
	fi
}

/* What the holder has of the voter. */
byte counted            /* the latest horizon that it may count */
bool reading
byte granted            /* the last debt that was live since its read arrived */
bool grantFloor

#define covers(h) (h <= received || flawed(CountUncovered) || flawed(CoverAtAnyBallot) && received != NOTHING)

inline noteGrant() {
	if
	:: reading && debt != NONE -> granted = debt; grantFloor = floor
	:: else
	fi
}

inline begin(kind) {
	debt = kind
	floor = highest != NOTHING && !(kind == TIMED && flawed(NoTimedFloor))
	noteGrant()
}

proctype Voter() {
	do
	:: d_step { until <= END -> until++ }
	:: d_step { flawed(HorizonFalls) && until > 0 -> until-- }
	:: d_step { highest == NOTHING -> highest = LOSER; held = LOSER; report() }
	:: d_step { highest < WRITE -> highest = WRITE; held = WRITE; report() }
	/* A later ballot has brought only earlier slots so far. */
	:: d_step { flawed(HoldingFalls) && held != NOTHING -> held = NOTHING }
	:: d_step { debt != NONE -> debt = NONE; floor = false; report() }
	:: d_step { debt == NONE -> begin(TIMED) }
	:: d_step { debt == NONE -> begin(PLAIN) }
	:: d_step { until > counted && covers(held) -> counted = until }
	od
}

/* ---- Release --------------------------------------------------------------- */

/* The holder's receipt never comes: perch.pml has the case that it does. */
bool released, proved

#define lapses (needs == TIMED || needs == PLAIN && flawed(PlainLapses))
#define passed(t) (now >= t + BOUND * !flawed(NoWaitForBound))
#define clears (needs == NONE || lapses && first != UNKNOWN && (passed(first) || flawed(NoWaitForHorizon)))

/* The holder's statement of its clock arrives at once here. A later one says less. */
#define stated (flawed(ProofByOwnClock) -> now - BOUND : holderClock)
#define proves (needs == NONE || lapses && first != UNKNOWN && stated >= first && (stated >= stop || flawed(ProofWithoutStop)))

proctype Release() {
	atomic {
		clears && (stop == 0 || passed(stop) || flawed(NoWaitForStop)) ->
		released = true
		assert(!flawed(NeverLapses) || needs == NONE)
	}
	atomic { proves -> proved = true }
}

/* ---- A read ---------------------------------------------------------------- */

short arrival              /* on the holder's clock */
bool wasReleased, wasProved, wasSure, wasMarked

#define counts(kind) (granted == kind && (!grantFloor || exposed))
#define promises (counted > 0 && arrival < counted && (counts(TIMED) || flawed(CountWithoutGrant)))
#define isSure (promises || counts(PLAIN))

/* A mark that comes after the arrival is judged as of the arrival too. The read then waits for the write. */
#define isMarked (received == WRITE && (stop == 0 || arrival >= stop || exposed))
#define shows (flawed(TicketBeforeWait) -> wasMarked : isMarked)

proctype Read() {
	d_step {
		reading = true
		arrival = holderClock
		wasReleased = released
		wasProved = proved
		noteGrant()
		wasSure = flawed(NeverWaits) && isSure
		wasMarked = flawed(TicketBeforeWait) && isMarked
	}
	d_step {
		isSure ->
		assert(!flawed(NeverWaits) || wasSure)
		assert(SLOW > BOUND || !wasReleased || shows)
		assert(!wasProved || shows)
	}
}

init {
	atomic {
		do
		:: stop < END -> stop++
		:: break
		od
		run Time()
		run Receive()
		run Voter()
		run Release()
		run Read()
	}
}
