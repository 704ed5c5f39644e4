/*
 * Leases, release, roster change and restart, for three voters and one key.
 * README.md says what is abstracted, and why that loses no behaviour.
 *
 * The property is the assertion in Read: no local read misses a write that was
 * revealed, anywhere, before the read began.
 */

#ifndef SLOTS
#define SLOTS 2            /* the length of the log; 3 at most */
#endif
#ifndef ROSTER
#define ROSTER 1           /* whether the log may change the roster */
#endif
#ifndef BALLOTS
#define BALLOTS 1          /* whether the holder meets other ballots than the one that chooses */
#endif
#ifndef VOTER_RESTARTS
#define VOTER_RESTARTS 1   /* in all */
#endif
#ifndef HOLDER_RESTARTS
#define HOLDER_RESTARTS 1  /* 1 at most */
#endif
#ifndef FLAW
#define FLAW None
#endif

/* Each flaw weakens one rule. Search for its name to find the rule. */
mtype:flaws = {
	None, ShortDebt, NoFloor, NoIncarnations, SureAtOnce, MajorityAlone, OneWitness,
	AnyBallot, Truncate, NewSetOnly, ServeUntilApplied, JoinAtOnce, OldWitness,
	NoHeldReads
}
#define flawed(f) (FLAW == f)
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

hidden byte i

/* ---- The log, as Paxos chooses it ------------------------------------------ */

#define NOOP  0
#define WRITE 1            /* to the key; a value is known by its slot */
#define ADD   2            /* a roster change that names the holder */
#define DROP  3            /* one that does not */

byte chosen[SLOTS + 1]
bool responds[SLOTS + 1]   /* the roster names the holder, after this slot */
byte value[SLOTS + 1]      /* the key's value, after this slot */
byte released              /* the furthest that any node has released */

/* ---- The holder: lease.Holder, replica.permit and gate.Gate ---------------- */

#define LOST     0         /* a ballot whose proposals are not chosen */
#define CHOOSING 1
#define LATER    2         /* one that proposes the chosen slots again */

#define NOBODY 0
#define name (flawed(NoIncarnations) -> 1 : incarnation)                  /* R3 */

byte incarnation = 1
byte ballot = (BALLOTS -> LOST : CHOOSING)
byte held[4]               /* what it has in each slot, from any ballot */
byte received, applied, carriedOut

bool granted[3]            /* it has a live grant from this voter */
byte grantFloor[3]

/* The best receipt in any report of each incarnation. */
byte receipt[3]

/* ---- The voters: lease.Grantor --------------------------------------------- */

typedef Voter {
	byte highest           /* slot held, at any ballot */
	byte joinsAfter        /* this incarnation's Join follows that slot */
	bool unsure            /* it may have debts that it does not know of */
	byte owes, floor       /* an incarnation of the holder, or NOBODY */

	/* Any report ever sent may reach any node at any time. said[o] is the
	 * highest slot in a witness's report that said "I owe o". */
	byte said[3]
}
Voter voter[3]
byte voterRestarts
bool admitted              /* the read has passed the check of the lease */

#define me voter[v]
#define witness (!me.unsure && (me.highest >= me.joinsAfter || flawed(JoinAtOnce))) /* R4, R13 */

/* A node reports after every step, which is the most that it could do. */
inline voterReports() {
	me.said[me.owes] = (witness -> max(me.said[me.owes], me.highest) : me.said[me.owes])

	/* Forget what can no longer matter, so that equal states look equal. */
	for (i : 1 .. 2) { me.said[i] = (me.said[i] > me.said[NOBODY] -> me.said[i] : 0) }
	me.joinsAfter = (me.joinsAfter > me.highest -> me.joinsAfter : 0)
}

inline endGrant(from) {
	granted[from] = false
	grantFloor[from] = 0
}

proctype Grant(byte v) provided (!admitted) {
	do
	:: d_step { /* Receive a slot. Whether it is the chosen one makes no difference. */
		me.highest < SLOTS
		me.highest++
		voterReports()
	}
	:: d_step { /* Grant. One that came later, or never, would only allow fewer reads. */
		witness && !granted[v]
		if
		:: me.owes != name -> me.floor = (flawed(NoFloor) -> 0 : me.highest)  /* R2 */
		:: else
		fi
		me.owes = name
		granted[v] = true
		grantFloor[v] = me.floor
		voterReports()
	}
	:: d_step { /* The debt runs out or is handed back. The grant ends no later (R1). */
		me.owes != NOBODY
		me.owes = NOBODY
		me.floor = 0
		if
		:: flawed(ShortDebt)
		:: else -> endGrant(v)
		fi
		voterReports()
	}
	:: d_step { /* The longest lease has passed since the start (R4). */
		me.unsure
		me.unsure = false
		if
		:: flawed(SureAtOnce)
		:: else -> endGrant(v)
		fi
		voterReports()
	}
	:: atomic { /* Restart with an empty disk. The grants given live on. */
		voterRestarts < VOTER_RESTARTS
		voterRestarts++
		me.joinsAfter = released
		do
		:: me.joinsAfter < SLOTS -> me.joinsAfter++
		:: break
		od
		me.highest = 0
		d_step {
			me.owes = NOBODY
			me.floor = 0
			me.unsure = true
			/* For slots after the Join, the old incarnation counts only if it saw
			 * them chosen, which it cannot have (R13). */
			for (i : 0 .. 2) { me.said[i] = min(me.said[i], (flawed(OldWitness) -> SLOTS : me.joinsAfter)) }
			voterReports()
		}
	}
	od
}

/* ---- Release, at any node: release.Evidence and release.Tracker ------------ */

/* The audience of a roster change is the old responders and the new (R8). */
#define inAudience(s) (responds[s] || (responds[s - 1] && !flawed(NewSetOnly)))

#define marked(o, s)      (o == NOBODY || !inAudience(s) || receipt[o] >= s || flawed(MajorityAlone))
#define inReport(v, o, s) (voter[v].said[o] >= s && marked(o, s))
#define vouches(v, s)     (inReport(v, NOBODY, s) || inReport(v, 1, s) || inReport(v, 2, s))
#define cleared(s)        (vouches(0, s) + vouches(1, s) + vouches(2, s) >= (flawed(OneWitness) -> 1 : 2)) /* R5 */

/* Slots are released in log order (R5). */
proctype Release() {
	do
	:: d_step { released < SLOTS && cleared(released + 1); released++ }
	od
}

/* ---- The holder's loop: replica/slots.go ----------------------------------- */

inline holderReports() {
	receipt[name] = max(receipt[name], (ballot >= CHOOSING || flawed(AnyBallot) -> received : applied)) /* R6 */
}

/* A slot is marked, or restricts the permit, before it is reported (R7, R8). */
inline receive(entry) {
	held[received + 1] = entry
	received++
	holderReports()
}

inline truncate() {
	for (i : applied + 1 .. SLOTS) { held[i] = NOOP }
}

proctype Hold() {
	do
	:: d_step { received < SLOTS && ballot >= CHOOSING; receive(chosen[received + 1]) }
	:: d_step { received < SLOTS && ballot == LOST; receive(NOOP) }
	:: d_step { received < SLOTS && ballot == LOST; receive(WRITE) }
	:: d_step { applied < received && ballot >= CHOOSING; applied++ }
	:: d_step { carriedOut < applied && carriedOut < released; carriedOut++ }
	:: d_step { /* Adopt a ballot. The marks stay (R7). */
		BALLOTS && ballot < LATER
		ballot++
		received = applied
		if
		:: flawed(Truncate) -> truncate()
		:: else
		fi
	}
	:: atomic { /* Restart from any checkpoint, however old. */
		incarnation <= HOLDER_RESTARTS
		incarnation++
		do
		:: carriedOut > 0 -> carriedOut--
		:: break
		od
		applied = carriedOut
		d_step {
			truncate()
			for (i : 0 .. 2) { endGrant(i) }
			received = carriedOut
		}
	}
	od
}

/* ---- A local read: gate.Gate ----------------------------------------------- */

#define counts(v) (granted[v] && grantFloor[v] <= applied)                /* R2 */
#define leased    (counts(0) + counts(1) + counts(2) >= 2)

#define drop(s)        (held[s] == DROP && s > applied)
#define dropping       (drop(1) || drop(2) || drop(3))
#define mark(s)        (held[s] == WRITE && s > carriedOut)
#define newestMark     (mark(3) -> 3 : (mark(2) -> 2 : (mark(1) -> 1 : 0)))
#define markThrough(s) ((mark(1) && 1 <= s) || (mark(2) && 2 <= s) || (mark(3) && 3 <= s))

#define permitted (leased && responds[applied] && (!dropping || flawed(ServeUntilApplied))) /* R8 */

/* An admitted read never looks at the lease again. So from then on the search
 * leaves the voters out, and lets any slot be released. */
inline dismissVoters() {
	admitted = true
	released = SLOTS
	voterRestarts = 0
	for (i : 0 .. 2) {
		endGrant(i)
		voter[i].highest = 0; voter[i].joinsAfter = 0; voter[i].unsure = false
		voter[i].owes = NOBODY; voter[i].floor = 0
		voter[i].said[0] = 0; voter[i].said[1] = 0; voter[i].said[2] = 0
	}
}

/* The steps are separate, as they are in Admit, Hold and resume. */
proctype Read() {
	byte revealed, waitsFor, by
	d_step { permitted; revealed = value[released]; by = incarnation; dismissVoters() }
	waitsFor = newestMark
	!markThrough(waitsFor)
	d_step {
		assert(value[carriedOut] >= revealed || by != incarnation)

		/* No flaw, but a probe: some read does wait, and then sees the write. */
		assert(!(flawed(NoHeldReads) && waitsFor > 0 && value[carriedOut] == waitsFor))
	}
}

init {
	byte s
	atomic {
		if
		:: responds[0] = true
		:: ROSTER -> responds[0] = false
		fi
		for (s : 1 .. SLOTS) {
			value[s] = value[s - 1]
			if
			:: chosen[s] = WRITE; responds[s] = responds[s - 1]; value[s] = s
			:: ROSTER && !responds[s - 1] -> chosen[s] = ADD; responds[s] = true
			:: ROSTER && responds[s - 1] -> chosen[s] = DROP; responds[s] = false
			fi
		}
		run Grant(0); run Grant(1); run Grant(2)
		run Release(); run Hold(); run Read()
	}
}
