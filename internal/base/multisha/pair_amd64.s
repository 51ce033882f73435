//go:build !purego

#include "textflag.h"

// Two hashes at once with the SHA extensions. One hash leaves the unit idle half
// the time, waiting for the result of its previous rounds.
//
//	X0       the message words plus constants, an implicit operand
//	X1-X6    the first chain: ABEF, CDGH and 16 words of the message schedule
//	X7-X12   the same for the second chain
//	X13      a temporary

// LOAD_CHAIN builds the next block from the singleChain at base(SI), and decrements its counter.
#define LOAD_CHAIN(base, abef, cdgh, w0, w4, w8, w12) \
	MOVOU 0(BX), abef; \
	MOVOU 16(BX), cdgh; \
	MOVOU (base+0)(SI), w0; \
	MOVOU (base+16)(SI), X13; \
	MOVOU (base+32)(SI), w4; \
	MOVOU (base+48)(SI), w8; \
	MOVOU 32(BX), w12; \
	PALIGNR $12, w8, w12; \
	PALIGNR $12, w4, w8; \
	PALIGNR $12, X13, w4; \
	PCMPEQL X0, X0; \
	PADDL X0, X13; \
	MOVOU X13, (base+16)(SI)

// ORDER_WORDS leaves the words A to D in abef, and E to H in X13.
#define ORDER_WORDS(abef, cdgh) \
	PSHUFD $0x1b, abef, abef; \
	PSHUFD $0x1b, cdgh, cdgh; \
	MOVO abef, X13; \
	PUNPCKLQDQ cdgh, abef; \
	PUNPCKHQDQ cdgh, X13

// STORE_CHAIN makes the digest the value of the singleChain at base(SI).
#define STORE_CHAIN(base, abef, cdgh) \
	MOVOU 0(BX), X13; \
	PADDL X13, abef; \
	MOVOU 16(BX), X13; \
	PADDL X13, cdgh; \
	ORDER_WORDS(abef, cdgh); \
	MOVOU abef, (base+32)(SI); \
	MOVOU X13, (base+48)(SI)

#define ROUNDS_4(offset, abef, cdgh, w0) \
	MOVOU offset(R8), X0; \
	PADDL w0, X0; \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD $0x0e, X0, X0; \
	SHA256RNDS2 X0, cdgh, abef

// SCHEDULE replaces w0, which holds words t-16 to t-13, with words t to t+3.
#define SCHEDULE(w0, w4, w8, w12) \
	SHA256MSG1 w4, w0; \
	MOVO w12, X13; \
	PALIGNR $4, w8, X13; \
	PADDL X13, w0; \
	SHA256MSG2 w12, w0

#define NO_SCHEDULE(w0, w4, w8, w12)

#define ROUNDS_16(NEXT_WORDS) \
	ROUNDS_4(0, X1, X2, X3); NEXT_WORDS(X3, X4, X5, X6); \
	ROUNDS_4(0, X7, X8, X9); NEXT_WORDS(X9, X10, X11, X12); \
	ROUNDS_4(16, X1, X2, X4); NEXT_WORDS(X4, X5, X6, X3); \
	ROUNDS_4(16, X7, X8, X10); NEXT_WORDS(X10, X11, X12, X9); \
	ROUNDS_4(32, X1, X2, X5); NEXT_WORDS(X5, X6, X3, X4); \
	ROUNDS_4(32, X7, X8, X11); NEXT_WORDS(X11, X12, X9, X10); \
	ROUNDS_4(48, X1, X2, X6); NEXT_WORDS(X6, X3, X4, X5); \
	ROUNDS_4(48, X7, X8, X12); NEXT_WORDS(X12, X9, X10, X11); \
	ADDQ $64, R8

#define ROUNDS_64 \
	LEAQ ·roundConstants(SB), R8; \
	ROUNDS_16(SCHEDULE); \
	ROUNDS_16(SCHEDULE); \
	ROUNDS_16(SCHEDULE); \
	ROUNDS_16(NO_SCHEDULE)

// func advanceChainPair(chains *[2]singleChain, constants *[3][4]uint32, stepCount int)
TEXT ·advanceChainPair(SB), NOSPLIT, $0-24
	MOVQ chains+0(FP), SI
	MOVQ constants+8(FP), BX
	MOVQ stepCount+16(FP), CX

nextStep:
	LOAD_CHAIN(0, X1, X2, X3, X4, X5, X6)
	LOAD_CHAIN(64, X7, X8, X9, X10, X11, X12)
	ROUNDS_64
	STORE_CHAIN(0, X1, X2)
	STORE_CHAIN(64, X7, X8)
	DECQ CX
	JNZ nextStep
	RET

#define SINGLE_ROUNDS_16(NEXT_WORDS) \
	ROUNDS_4(0, X1, X2, X3); NEXT_WORDS(X3, X4, X5, X6); \
	ROUNDS_4(16, X1, X2, X4); NEXT_WORDS(X4, X5, X6, X3); \
	ROUNDS_4(32, X1, X2, X5); NEXT_WORDS(X5, X6, X3, X4); \
	ROUNDS_4(48, X1, X2, X6); NEXT_WORDS(X6, X3, X4, X5); \
	ADDQ $64, R8

// func advanceChain(chain *singleChain, constants *[3][4]uint32, stepCount int)
TEXT ·advanceChain(SB), NOSPLIT, $0-24
	MOVQ chain+0(FP), SI
	MOVQ constants+8(FP), BX
	MOVQ stepCount+16(FP), CX

nextStep:
	LOAD_CHAIN(0, X1, X2, X3, X4, X5, X6)
	LEAQ ·roundConstants(SB), R8
	SINGLE_ROUNDS_16(SCHEDULE)
	SINGLE_ROUNDS_16(SCHEDULE)
	SINGLE_ROUNDS_16(SCHEDULE)
	SINGLE_ROUNDS_16(NO_SCHEDULE)
	STORE_CHAIN(0, X1, X2)
	DECQ CX
	JNZ nextStep
	RET

DATA wordByteOrder<>+0(SB)/8, $0x0405060700010203
DATA wordByteOrder<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL wordByteOrder<>(SB), RODATA|NOPTR, $16

// LOAD_BLOCK saves the state at saved(SP), and loads the block at address. X14 holds wordByteOrder.
#define LOAD_BLOCK(address, saved, abef, cdgh, w0, w4, w8, w12) \
	MOVOU abef, (saved+0)(SP); \
	MOVOU cdgh, (saved+16)(SP); \
	MOVOU 0(address), w0; PSHUFB X14, w0; \
	MOVOU 16(address), w4; PSHUFB X14, w4; \
	MOVOU 32(address), w8; PSHUFB X14, w8; \
	MOVOU 48(address), w12; PSHUFB X14, w12; \
	ADDQ $64, address

#define ADD_SAVED(saved, abef, cdgh) \
	MOVOU (saved+0)(SP), X13; \
	PADDL X13, abef; \
	MOVOU (saved+16)(SP), X13; \
	PADDL X13, cdgh

#define STORE_DIGEST(base, abef, cdgh) \
	ORDER_WORDS(abef, cdgh); \
	PSHUFB X14, abef; \
	PSHUFB X14, X13; \
	MOVOU abef, (base+0)(BX); \
	MOVOU X13, (base+16)(BX)

// func compressPair(digests *[2]Digest, initial *state, blocks *byte, stride, blockCount int)
TEXT ·compressPair(SB), NOSPLIT, $64-40
	MOVQ initial+8(FP), BX
	MOVQ blocks+16(FP), SI
	MOVQ stride+24(FP), DI
	MOVQ blockCount+32(FP), CX
	ADDQ SI, DI
	MOVOU wordByteOrder<>(SB), X14
	MOVOU 0(BX), X13
	MOVOU 16(BX), X1
	MOVO X1, X2
	PUNPCKLQDQ X13, X1
	PUNPCKHQDQ X13, X2
	PSHUFD $0xb1, X1, X1
	PSHUFD $0xb1, X2, X2
	MOVO X1, X7
	MOVO X2, X8

nextBlock:
	LOAD_BLOCK(SI, 0, X1, X2, X3, X4, X5, X6)
	LOAD_BLOCK(DI, 32, X7, X8, X9, X10, X11, X12)
	ROUNDS_64
	ADD_SAVED(0, X1, X2)
	ADD_SAVED(32, X7, X8)
	DECQ CX
	JNZ nextBlock

	MOVQ digests+0(FP), BX
	STORE_DIGEST(0, X1, X2)
	STORE_DIGEST(32, X7, X8)
	RET
