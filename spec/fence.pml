/*
 * Guarded grants and fencing (R18, R19), for one holder and one key.
 * README.md says what is abstracted, and why that loses no behaviour.
 *
 * The property is the assertion in Read: no local read misses a write that was
 * revealed, anywhere, before the read began.
 */

#ifndef SLOTS
#define SLOTS 1            /* the length of the log, all writes to the key; 2 at most */
#endif
#ifndef GUARDIANS
#define GUARDIANS 3        /* 2 or 3; the third may be the second's next incarnation */
#endif
#ifndef BALLOTS
#define BALLOTS 1          /* 1: nodes meet a ballot that loses; 2: and one after the one that chooses */
#endif
#ifndef STAMPS
#define STAMPS 1           /* whether writes have stop times */
#endif
#ifndef FLAW
#define FLAW None
#endif

/* Each flaw weakens one clause. Search for its name to find the clause. */
mtype:flaws = {
	None, OneDebt, OneFloor, Unbacked, AnyGuardian, ShortLocalDebt, NoLocalFloor, FloorIsChosen,
	FloorAtAnyBallot, StampsOutliveFloors, AlwaysTimely, OneGuardianFences, WordWhileGuarding, WordWithoutSlot,
	WordAtAnyBallot, WordOfSuccessor, PlainIsFenced, AnyDebtSettles,
	NoFencing, NoEarlyReturn
}
#define flawed(f) (FLAW == f)
#define max(a, b) ((a) > (b) -> (a) : (b))

#define LOST     0         /* a ballot whose proposals are not chosen */
#define CHOOSING 1
#define LATER    2         /* one that proposes the chosen slots again */
#define LAST_BALLOT  (BALLOTS == 2 -> LATER : CHOOSING)
#define FIRST_BALLOT (BALLOTS -> LOST : CHOOSING)

/* Terms 0 are plain. Terms t name guardians 0 and t. */
#define PLAIN 0
#define TERMS GUARDIANS

byte released              /* the furthest that any node has released */

/* ---- The holder: lease.Holder, replica.permit and gate.Gate ---------------- */

byte ballot = FIRST_BALLOT
byte received, applied, carriedOut
byte before                /* what received was when the last ballot ended */
byte receipt               /* the best in any of its reports (R6) */
bool marked[3]             /* it holds the chosen write in this slot */
bool ignored[3]            /* and its clock says that the stop time is yet to come */
bool timely[3]             /* and it came while the holder had a lease */
byte highestFloor

typedef Grant { bool live; byte floor; byte at }
Grant grant[3]             /* from the voter, on each set of terms */
Grant backing[3]           /* from each guardian, which was at the ballot "at" when the run began */

/* R18: the floor is seen chosen, or was received at the guardian's ballot. */
#define reaches(g, slot, b) (slot >= backing[g].floor && (b == backing[g].at || flawed(FloorAtAnyBallot)))
#define backs(g)      (backing[g].live && (applied >= backing[g].floor || reaches(g, received, ballot) || reaches(g, before, ballot - 1)))
#define backed(t)     (t == PLAIN || backs(0) || backs(t) || flawed(Unbacked) || (flawed(AnyGuardian) && backs(2)))
#define counts(t)     (grant[t].live && grant[t].floor <= applied && backed(t))
#define leased        (counts(0) || counts(1) || counts(2))

inline raiseFloor(slot) {
	highestFloor = (STAMPS -> max(highestFloor, slot) : 0)
	ignored[1] = ignored[1] && (highestFloor < 1 || timely[1])
	ignored[2] = ignored[2] && (highestFloor < 2 || timely[2])
}

inline end(g) {
	g.live = false
	g.floor = 0
	g.at = 0
}

proctype Hold() {
	do
	:: d_step { received < SLOTS && ballot == LOST; received++ }
	:: d_step {
		received < SLOTS && ballot >= CHOOSING
		timely[received + 1] = STAMPS && !marked[received + 1] && (leased || flawed(AlwaysTimely))
		ignored[received + 1] = STAMPS && !marked[received + 1] && (received + 1 > highestFloor || timely[received + 1])
		received++
		marked[received] = true
		receipt = max(receipt, received)
	}
	:: d_step { applied < received && ballot >= CHOOSING; applied++ }
	:: d_step { carriedOut < applied && carriedOut < released; carriedOut++; ignored[carriedOut] = false; timely[carriedOut] = false }
	:: d_step { ballot < LAST_BALLOT; ballot++; before = received; received = applied }
	od
}

/* ---- The voter that the holder's majority shares with the releaser's ------- */

byte highest
byte owes                  /* a bit for each set of terms */
byte heardHighest, heardOwes   /* the report that the releaser has: any that was ever sent */

#define named(debts, t) (debts & (1 << t))

inline grantOn(t) {
	grant[t].floor = (flawed(OneFloor) && grant[1].live -> grant[1].floor : highest)
	grant[t].live = true
	owes = (flawed(OneDebt) -> 0 : owes) | (1 << t)
	raiseFloor(grant[t].floor)
}

proctype Vote() {
	do
	:: d_step { highest < SLOTS; highest++ }
	:: d_step { highest > released; heardHighest = highest; heardOwes = owes }
	od
}

proctype Owe(byte t) {
	do
	:: d_step { !grant[t].live; grantOn(t) }
	:: d_step { grant[t].live; end(grant[t]); owes = owes & ~(1 << t) }
	od
}

/* ---- The guardians: lease.Guardian ----------------------------------------- */

typedef Guardian {
	byte highest           /* slot held, at any ballot */
	byte ballot = FIRST_BALLOT
	bool guards
	byte floor, floorBallot
	byte word              /* the best in any of its reports */
}
Guardian guardian[3]

#define me guardian[g]

/* R19. Nothing is seen chosen at a ballot that is lost. */
inline guardianReports() {
	if
	:: (!me.guards || flawed(WordWhileGuarding)) && (me.ballot >= CHOOSING || flawed(WordAtAnyBallot)) ->
		me.word = (flawed(WordWithoutSlot) -> SLOTS : me.highest)
	:: else
	fi
}

proctype Guard(byte g) {
	do
	:: d_step { me.highest < SLOTS; me.highest++; guardianReports() }
	:: d_step { me.ballot < LAST_BALLOT; me.ballot++; guardianReports() }
	:: d_step { /* Grant. One that came later, or never, would only allow fewer reads. */
		if
		:: me.guards
		:: else ->
			me.floor = (flawed(NoLocalFloor) -> 0 : (flawed(FloorIsChosen) -> released : me.highest))
			me.floorBallot = me.ballot
		fi
		me.guards = true
		backing[g].live = true
		backing[g].floor = me.floor
		backing[g].at = me.floorBallot
		if
		:: flawed(StampsOutliveFloors)
		:: else -> raiseFloor(me.floor)
		fi
	}
	:: d_step { /* The local debt runs out. The grant ends no later (R1). */
		me.guards
		me.guards = false
		me.floor = 0
		me.floorBallot = 0
		if
		:: flawed(ShortLocalDebt)
		:: else -> end(backing[g])
		fi
		guardianReports()
	}
	od
}

/* ---- Release, at any node: release.Evidence -------------------------------- */

#define said(g, s)    (guardian[g].word >= s || (flawed(WordOfSuccessor) && g == 1 && guardian[2].word >= s))
#define both(t, s)    (flawed(OneGuardianFences) -> said(0, s) || said(t, s) : said(0, s) && said(t, s))
#define fenced(t, s)  (t == PLAIN -> flawed(PlainIsFenced) && both(1, s) : both(t, s))
#define settled(t, s) (!named(heardOwes, t) || receipt >= s || fenced(t, s))
#define oneFenced(s)  (flawed(AnyDebtSettles) && named(heardOwes, 1) && fenced(1, s))
#define cleared(s)    (heardHighest >= s && (settled(0, s) && settled(1, s) && settled(2, s) || oneFenced(s)))

proctype Release() {
	do
	:: d_step {
		released < SLOTS && cleared(released + 1)
		released++

		/* A release waits until stamps that were received by now are in effect (R9, R17). */
		ignored[released] = false

		/* No flaw, but a probe: a write is released past a holder that the voter owes. */
		assert(!(flawed(NoFencing) && heardOwes != 0 && receipt < released))
	}
	od
}

/* ---- A local read: gate.Gate ----------------------------------------------- */

/* perch.pml has the read's separate steps. It takes the value, or waits for a mark in effect. */
#define inEffect(s) (marked[s] && !ignored[s])
#define sees(s)     (carriedOut >= s || inEffect(s) || inEffect(2))

proctype Read() {
	d_step {
		leased
		assert(released == 0 || sees(released))

		/* Another probe: a holder serves again before it has seen a guardian's floor chosen. */
		assert(!(flawed(NoEarlyReturn) && released > applied && !grant[PLAIN].live && backs(0) && backing[0].floor > applied))
	}
}

init {
	byte n
	atomic {
		for (n : 0 .. GUARDIANS - 1) { run Guard(n); run Owe(n) }
		run Vote(); run Release(); run Hold(); run Read()
	}
}
