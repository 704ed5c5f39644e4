/*
 * Stop times on discrete clocks (R9, R17), and the tickets of one connection (R20).
 * README.md says what is abstracted. perch.pml shows that R5 makes a responder receive a
 * write before anyone releases it. This model starts from there, and stamps every write.
 *
 * A write happens when the first node releases it, and the responder carries it out some time later.
 * The properties are the two assertions in answer: a read misses no write that happened before it
 * arrived, and none that comes in the log before a write which its connection has already shown.
 */

#ifndef WRITES
#define WRITES 2
#endif
#ifndef READS
#define READS 2            /* on the one connection, in order */
#endif
#ifndef KEYS
#define KEYS 2
#endif
#ifndef END
#define END 3              /* true time runs from 0 to here */
#endif
#ifndef MAX_ERROR
#define MAX_ERROR 1        /* of a daemon's reading, before it widens */
#endif
#ifndef KINDS
#define KINDS 1            /* whether some files and stamps have max_clock_offset instead */
#endif
#ifndef AGAIN
#define AGAIN 0            /* whether the responder judges a stop time again: see JudgeAgain */
#endif
#ifndef FLAW
#define FLAW None
#endif

#define LIMIT 2            /* stands for 450 ms, and for 550 */
#define BOUND 1            /* max_clock_offset */

/* Each flaw weakens one clause. Search for its name to find the clause. */
mtype:flaws = {
	None, IgnoreUntilMiddle, ReleaseAtMiddle, WordOfMiddle, NoWidening, TrustUnsynchronised,
	IgnoreWithoutBound, HeedOtherKind, ReleaseOtherKind, NoWaitForBound, IgnoreForEver, ShortWait,
	TimeBeforeArrival, NoWaitForTicket, OldestMarkOnly, ApplyOutOfOrder, ReleaseOutOfOrder,
	PutOffForEver, NeverIgnored, NeverPassed
}
#define flawed(f) (FLAW == f)
#define min(a, b) ((a) < (b) -> (a) : (b))
#define bit(w) (1 << (w))
#define has(set, w) (((set) & bit(w)) != 0)

hidden byte i
hidden byte set
hidden byte newest
hidden short wait

/* ---- Clocks ---------------------------------------------------------------- */

#define RESPONDER 0        /* has the connection */
#define PEER      1        /* stands for every other node */

#define DAEMON 0
#define OFFSET 1

byte now                   /* true time */
bit kind[2]
short wall[2]              /* how far ahead it is, at a node with max_clock_offset */

/* What a node's clock says, just while it looks. So it may say anything else the next time. */
bool bounded
short ahead                /* the middle of its interval, or its wall clock, less true time */
byte error                 /* of its interval */

#define middle   (now + ahead)
#define earliest (middle - error)
#define latest   (middle + error)

/*
 * A daemon may have lost its sources. Otherwise its reading held true time, often only just,
 * and since then the clock may have drifted, and the interval has widened to match.
 */
inline askDaemon() {
	if
	:: bounded = flawed(TrustUnsynchronised); ahead = -1
	:: bounded = flawed(TrustUnsynchronised); ahead = 1
	:: bounded = true
		do
		:: error < MAX_ERROR -> error++; if :: ahead++ :: ahead-- :: skip fi
		:: break
		od
		if
		:: skip
		:: MAX_ERROR > 0 -> error = error + !flawed(NoWidening); if :: ahead++ :: ahead-- fi
		fi
	fi
}

inline look(n) {
	if
	:: kind[n] == DAEMON -> askDaemon()
	:: kind[n] == OFFSET -> ahead = wall[n]; if :: bounded = true :: skip fi
	fi
}

inline lookAway() { bounded = false; ahead = 0; error = 0 }

proctype Time() {
	do
	:: d_step { now < END -> now++ }
	od
}

/* ---- Writes ---------------------------------------------------------------- */

byte received              /* by the responder, in log order */
bit key[WRITES]
bit stampKind[WRITES]
byte stop[WRITES]
byte effectAt[WRITES]      /* when the responder's mark takes effect */
byte waitEnds[WRITES]      /* R5 holds at receipt at the earliest */

byte happened              /* the set that some node has released */
byte carried               /* and that the responder has carried out */
#define before(w) (bit(w) - 1)

/* The leader may choose any stop time. The responder works out how long to ignore it. */
proctype Receive() {
	do
	:: atomic { received < WRITES ->
		if :: key[received] = 0 :: KEYS > 1 && received > 0 -> key[received] = 1 fi
		if :: stampKind[received] = DAEMON :: KINDS -> stampKind[received] = OFFSET fi
		stop[received] = 0
		do :: stop[received] <= END -> stop[received]++ :: break od
		look(RESPONDER)
		d_step {
			wait = stop[received] - (flawed(IgnoreUntilMiddle) -> middle : latest)
			if
			:: !bounded && !flawed(IgnoreWithoutBound) -> wait = 0
			:: stampKind[received] != kind[RESPONDER] && !flawed(HeedOtherKind) -> wait = 0
			:: else
			fi
			wait = (flawed(IgnoreForEver) -> wait : min(wait, LIMIT))
			effectAt[received] = (wait > 0 -> now + wait : 0)
			waitEnds[received] = now + LIMIT - flawed(ShortWait)
			received++
			lookAway()
		}
	}
	od
}

/*
 * The gate compares a stop time in true time with each new reading of the daemon. So a mark may take
 * effect sooner or later than it would have, or cease to be in effect, until the limit.
 */
proctype JudgeAgain(byte w) {
	do
	:: atomic { w < received && !has(carried, w) && stampKind[w] == DAEMON && kind[RESPONDER] == DAEMON ->
		askDaemon()
		d_step {
			wait = (bounded -> stop[w] - latest : 0)
			wait = (flawed(PutOffForEver) -> wait : min(wait, waitEnds[w] - now))
			effectAt[w] = (wait > 0 -> now + wait : 0)
			lookAway()
		}
	}
	od
}

#define sameKind(n, w) (stampKind[w] == kind[n] || flawed(ReleaseOtherKind))
#define ownTime(n) (kind[n] == OFFSET -> middle - BOUND * !flawed(NoWaitForBound) : \
	(flawed(ReleaseAtMiddle) -> middle : earliest))
#define word (flawed(WordOfMiddle) -> middle : earliest)

/* Every node releases in log order (R5). */
#define isDue(w) (w < received && !has(happened, w) && ((before(w) & ~happened) == 0 || flawed(ReleaseOutOfOrder)))

/* It carries them out in log order too. */
#define tied(v, w) (key[v] == key[w] || !(flawed(ApplyOutOfOrder) || flawed(ReleaseOutOfOrder) && !has(happened, v)))
#define follows(v, w) (v < w && !has(carried, v) && tied(v, w))
#define isNext(w) (has(happened, w) && !has(carried, w) && !follows(0, w) && !follows(1 % WRITES, w))

inline happen(w) {
	happened = happened | bit(w)
#if !AGAIN
	stop[w] = 0            /* of no further use */
	waitEnds[w] = 0
#endif
}

/* A report that says "true time has passed" arrives at once here. A later one says less. */
inline release(n, w) {
	if
	:: now >= waitEnds[w] -> happen(w)
	:: else ->
		if
		:: look(n)
			if
			:: bounded && sameKind(n, w) && ownTime(n) >= stop[w] -> happen(w)
			:: else
			fi
		:: stampKind[w] == DAEMON -> askDaemon()
			if
			:: bounded && word >= stop[w] -> happen(w)
			:: else
			fi
		fi
		lookAway()
	fi
}

proctype Release(byte w) {
	do
	:: atomic { isDue(w) -> release(RESPONDER, w) }
	:: atomic { isDue(w) -> release(PEER, w) }
	:: d_step { isNext(w) -> carried = carried | bit(w); effectAt[w] = 0; stop[w] = 0; waitEnds[w] = 0 }
	od
}

/* ---- One connection -------------------------------------------------------- */

byte arrived, ticketed, answered
bit wanted[READS]          /* the key */
byte arrivedAt[READS]
byte awaits[READS]         /* the ticket: the marks then in effect, and those before them */

byte due[READS]            /* for the checks: what had happened when it arrived */
byte implied               /* and what comes in the log before something that was shown */

/* Leaves in set the marks on a read's key, through the newest that is in effect at a time. */
inline marksInEffect(r, when) {
	set = 0
	newest = 0
	for (i : 0 .. WRITES - 1) {
		if
		:: i < received && key[i] == wanted[r] && !has(carried, i) ->
			newest = newest | bit(i)
			set = (effectAt[i] <= when -> (newest) : set)
		:: else
		fi
	}
}

/* One reading of the clock may serve a whole packet. */
inline takeTicket(r, when) {
	marksInEffect(r, when)
	awaits[r] = (flawed(OldestMarkOnly) -> set & -set : set)
	arrivedAt[r] = 0
}

inline answer(r) {
	for (i : 0 .. WRITES - 1) {
		if
		:: i >= received || key[i] != wanted[r]
		:: else ->
			assert(has(carried, i) || !has(due[r], i))
			assert(has(carried, i) || !has(implied, i))
			assert(has(carried, i) || !flawed(NeverIgnored))
			assert(has(carried, i) || effectAt[i] > now || implied == 0 || !flawed(NeverPassed))
		fi
	}
	for (i : 0 .. WRITES - 1) {
		if
		:: has(carried, i) && key[i] == wanted[r] ->
			implied = implied | before(i)
		:: else
		fi
	}
	wanted[r] = 0; awaits[r] = 0; due[r] = 0
	answered++
}

proctype Connection() {
	do
	:: atomic { arrived < READS ->
		if :: wanted[arrived] = 0 :: KEYS > 1 -> wanted[arrived] = 1 fi
		arrivedAt[arrived] = now * !flawed(TimeBeforeArrival)
		due[arrived] = happened
		arrived++
	}
	:: d_step { ticketed < arrived -> takeTicket(ticketed, arrivedAt[ticketed]); ticketed++ }
	:: d_step { ticketed < arrived -> takeTicket(ticketed, now); ticketed++ }
	:: d_step { answered < ticketed && ((awaits[answered] & ~carried) == 0 || flawed(NoWaitForTicket)) -> answer(answered) }      /* gate.Redeem */
	od
}

/* Wall clocks keep their promise to each other, and may all be wrong. */
inline startClock(n, base) {
	if
	:: kind[n] = DAEMON
	:: KINDS -> kind[n] = OFFSET
		if :: wall[n] = base :: wall[n] = base + BOUND fi
	fi
}

init {
	short base
	byte w
	atomic {
		if :: base = -2 :: base = 1 fi
		startClock(RESPONDER, base)
		startClock(PEER, base)
		base = 0
		run Time()
		run Receive()
		run Connection()
		for (w : 0 .. WRITES - 1) { run Release(w) }
#if AGAIN
		for (w : 0 .. WRITES - 1) { run JudgeAgain(w) }
#endif
	}
}
