#include "textflag.h"

TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVD p+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

line:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  line
	RET

TEXT ·fetchToWrite(SB), NOSPLIT, $0-16
	MOVD p+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

line:
	PRFM (R0), PSTL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  line
	RET

TEXT ·fetchLines(SB), NOSPLIT, $0-16
	MOVD lines+0(FP), R2
	MOVD count+8(FP), R1

line:
	MOVD.P 8(R2), R0
	PRFM   (R0), PSTL1KEEP
	SUBS   $1, R1
	BNE    line
	RET
