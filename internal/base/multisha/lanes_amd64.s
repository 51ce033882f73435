//go:build !purego

#include "textflag.h"

// SHA-256 (FIPS 180-4) of 16 inputs, one in each 32-bit lane.
//
//	Z0-Z7    the working variables a to h
//	Z8-Z11   temporaries
//	Z16-Z31  the last 16 words of the message schedule
//	R8       the round constants of the current 16 rounds

// Truth tables for VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// ROUND leaves the new e in d, and the new a in h.
#define ROUND(a, b, c, d, e, f, g, h, w, offset) \
	VPADDD.BCST offset(R8), w, Z8; \
	VPADDD Z8, h, h; \
	VMOVDQA32 e, Z8; \
	VPTERNLOGD CHOOSE, g, f, Z8; \
	VPRORD $6, e, Z9; \
	VPRORD $11, e, Z10; \
	VPRORD $25, e, Z11; \
	VPADDD Z8, h, h; \
	VPTERNLOGD XOR3, Z11, Z10, Z9; \
	VPADDD Z9, h, h; \
	VPADDD h, d, d; \
	VPRORD $2, a, Z9; \
	VPRORD $13, a, Z10; \
	VPRORD $22, a, Z11; \
	VMOVDQA32 a, Z8; \
	VPTERNLOGD MAJORITY, c, b, Z8; \
	VPTERNLOGD XOR3, Z11, Z10, Z9; \
	VPADDD Z8, h, h; \
	VPADDD Z9, h, h

// SCHEDULE replaces w0, which is word t-16, with word t.
#define SCHEDULE(w0, w1, w9, w14) \
	VPRORD $7, w1, Z8; \
	VPRORD $18, w1, Z9; \
	VPSRLD $3, w1, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD w9, w0, w0; \
	VPADDD Z8, w0, w0; \
	VPRORD $17, w14, Z8; \
	VPRORD $19, w14, Z9; \
	VPSRLD $10, w14, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD Z8, w0, w0

#define NO_SCHEDULE(w0, w1, w9, w14)

// ROUNDS_16 performs 16 rounds, and with SCHEDULE computes the words of the next 16.
#define ROUNDS_16(NEXT_WORD) \
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0); NEXT_WORD(Z16, Z17, Z25, Z30); \
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 4); NEXT_WORD(Z17, Z18, Z26, Z31); \
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 8); NEXT_WORD(Z18, Z19, Z27, Z16); \
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 12); NEXT_WORD(Z19, Z20, Z28, Z17); \
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 16); NEXT_WORD(Z20, Z21, Z29, Z18); \
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 20); NEXT_WORD(Z21, Z22, Z30, Z19); \
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 24); NEXT_WORD(Z22, Z23, Z31, Z20); \
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 28); NEXT_WORD(Z23, Z24, Z16, Z21); \
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 32); NEXT_WORD(Z24, Z25, Z17, Z22); \
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 36); NEXT_WORD(Z25, Z26, Z18, Z23); \
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 40); NEXT_WORD(Z26, Z27, Z19, Z24); \
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 44); NEXT_WORD(Z27, Z28, Z20, Z25); \
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 48); NEXT_WORD(Z28, Z29, Z21, Z26); \
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 52); NEXT_WORD(Z29, Z30, Z22, Z27); \
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 56); NEXT_WORD(Z30, Z31, Z23, Z28); \
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 60); NEXT_WORD(Z31, Z16, Z24, Z29); \
	ADDQ $64, R8

// ROUNDS_64 uses R8, R9 and the label loop.
#define ROUNDS_64(loop) \
	LEAQ ·roundConstants(SB), R8; \
	MOVQ $3, R9; \
loop: \
	ROUNDS_16(SCHEDULE); \
	DECQ R9; \
	JNZ loop; \
	ROUNDS_16(NO_SCHEDULE)

#define BROADCAST_STATE(state) \
	VPBROADCASTD 0(state), Z0; \
	VPBROADCASTD 4(state), Z1; \
	VPBROADCASTD 8(state), Z2; \
	VPBROADCASTD 12(state), Z3; \
	VPBROADCASTD 16(state), Z4; \
	VPBROADCASTD 20(state), Z5; \
	VPBROADCASTD 24(state), Z6; \
	VPBROADCASTD 28(state), Z7

#define STORE_STATES(states) \
	VMOVDQU32 Z0, 0(states); \
	VMOVDQU32 Z1, 64(states); \
	VMOVDQU32 Z2, 128(states); \
	VMOVDQU32 Z3, 192(states); \
	VMOVDQU32 Z4, 256(states); \
	VMOVDQU32 Z5, 320(states); \
	VMOVDQU32 Z6, 384(states); \
	VMOVDQU32 Z7, 448(states)

// LOAD_BLOCK loads the block at AX as big-endian words, and advances AX to the next lane.
#define LOAD_BLOCK(row) \
	VMOVDQU32 (AX), row; \
	VPSHUFB Z12, row, row; \
	ADDQ DX, AX

// TRANSPOSE_WORDS transposes the 4x4 words in each 128-bit part of four registers.
#define TRANSPOSE_WORDS(a, b, c, d) \
	VPUNPCKLDQ b, a, Z8; \
	VPUNPCKHDQ b, a, Z9; \
	VPUNPCKLDQ d, c, Z10; \
	VPUNPCKHDQ d, c, Z11; \
	VPUNPCKLQDQ Z10, Z8, a; \
	VPUNPCKHQDQ Z10, Z8, b; \
	VPUNPCKLQDQ Z11, Z9, c; \
	VPUNPCKHQDQ Z11, Z9, d

// TRANSPOSE_PARTS transposes the 4x4 128-bit parts of four registers.
#define TRANSPOSE_PARTS(a, b, c, d) \
	VSHUFI32X4 $0x88, b, a, Z8; \
	VSHUFI32X4 $0xdd, b, a, Z9; \
	VSHUFI32X4 $0x88, d, c, Z10; \
	VSHUFI32X4 $0xdd, d, c, Z11; \
	VSHUFI32X4 $0x88, Z10, Z8, a; \
	VSHUFI32X4 $0x88, Z11, Z9, b; \
	VSHUFI32X4 $0xdd, Z10, Z8, c; \
	VSHUFI32X4 $0xdd, Z11, Z9, d

// func compressLanes(states *laneStates, initial *state, blocks *byte, stride, blockCount int)
TEXT ·compressLanes(SB), NOSPLIT, $0-40
	MOVQ states+0(FP), DI
	MOVQ initial+8(FP), BX
	MOVQ blocks+16(FP), SI
	MOVQ stride+24(FP), DX
	MOVQ blockCount+32(FP), CX
	VBROADCASTI32X4 byteSwapMask<>(SB), Z12
	BROADCAST_STATE(BX)
	STORE_STATES(DI)

nextBlock:
	MOVQ SI, AX
	LOAD_BLOCK(Z16); LOAD_BLOCK(Z17); LOAD_BLOCK(Z18); LOAD_BLOCK(Z19)
	LOAD_BLOCK(Z20); LOAD_BLOCK(Z21); LOAD_BLOCK(Z22); LOAD_BLOCK(Z23)
	LOAD_BLOCK(Z24); LOAD_BLOCK(Z25); LOAD_BLOCK(Z26); LOAD_BLOCK(Z27)
	LOAD_BLOCK(Z28); LOAD_BLOCK(Z29); LOAD_BLOCK(Z30); LOAD_BLOCK(Z31)
	TRANSPOSE_WORDS(Z16, Z17, Z18, Z19)
	TRANSPOSE_WORDS(Z20, Z21, Z22, Z23)
	TRANSPOSE_WORDS(Z24, Z25, Z26, Z27)
	TRANSPOSE_WORDS(Z28, Z29, Z30, Z31)
	TRANSPOSE_PARTS(Z16, Z20, Z24, Z28)
	TRANSPOSE_PARTS(Z17, Z21, Z25, Z29)
	TRANSPOSE_PARTS(Z18, Z22, Z26, Z30)
	TRANSPOSE_PARTS(Z19, Z23, Z27, Z31)
	ROUNDS_64(nextRounds)
	VPADDD 0(DI), Z0, Z0
	VPADDD 64(DI), Z1, Z1
	VPADDD 128(DI), Z2, Z2
	VPADDD 192(DI), Z3, Z3
	VPADDD 256(DI), Z4, Z4
	VPADDD 320(DI), Z5, Z5
	VPADDD 384(DI), Z6, Z6
	VPADDD 448(DI), Z7, Z7
	STORE_STATES(DI)
	ADDQ $64, SI
	DECQ CX
	JNZ nextBlock
	VZEROUPPER
	RET

// func advanceChains(chains *ChainLanes, initial *state, stepCount int)
TEXT ·advanceChains(SB), NOSPLIT, $0-24
	MOVQ chains+0(FP), SI
	MOVQ initial+8(FP), BX
	MOVQ stepCount+16(FP), CX
	MOVL $0x80000000, AX // The padding after the 52 bytes of input.
	VPBROADCASTD AX, Z12
	MOVL $(52*8), AX
	VPBROADCASTD AX, Z13
	MOVL $1, AX
	VPBROADCASTD AX, Z14
	VMOVDQU32 256(SI), Z15 // The counters.
	VMOVDQU32 320(SI), Z21
	VMOVDQU32 384(SI), Z22
	VMOVDQU32 448(SI), Z23
	VMOVDQU32 512(SI), Z24
	VMOVDQU32 576(SI), Z25
	VMOVDQU32 640(SI), Z26
	VMOVDQU32 704(SI), Z27
	VMOVDQU32 768(SI), Z28

nextStep:
	VMOVDQU32 0(SI), Z16
	VMOVDQU32 64(SI), Z17
	VMOVDQU32 128(SI), Z18
	VMOVDQU32 192(SI), Z19
	VMOVDQA32 Z15, Z20
	VMOVDQA32 Z12, Z29
	VPXORD Z30, Z30, Z30
	VMOVDQA32 Z13, Z31
	VPSUBD Z14, Z15, Z15
	BROADCAST_STATE(BX)
	ROUNDS_64(nextRounds)

	// The digest becomes words 5 to 12 of the next block.
	VPADDD.BCST 0(BX), Z0, Z21
	VPADDD.BCST 4(BX), Z1, Z22
	VPADDD.BCST 8(BX), Z2, Z23
	VPADDD.BCST 12(BX), Z3, Z24
	VPADDD.BCST 16(BX), Z4, Z25
	VPADDD.BCST 20(BX), Z5, Z26
	VPADDD.BCST 24(BX), Z6, Z27
	VPADDD.BCST 28(BX), Z7, Z28
	DECQ CX
	JNZ nextStep

	VMOVDQU32 Z15, 256(SI)
	VMOVDQU32 Z21, 320(SI)
	VMOVDQU32 Z22, 384(SI)
	VMOVDQU32 Z23, 448(SI)
	VMOVDQU32 Z24, 512(SI)
	VMOVDQU32 Z25, 576(SI)
	VMOVDQU32 Z26, 640(SI)
	VMOVDQU32 Z27, 704(SI)
	VMOVDQU32 Z28, 768(SI)
	VZEROUPPER
	RET

DATA byteSwapMask<>+0(SB)/8, $0x0405060700010203
DATA byteSwapMask<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteSwapMask<>(SB), RODATA|NOPTR, $16

#define CONSTANTS(offset, a, b, c, d) \
	DATA ·roundConstants+(offset+0)(SB)/4, $a; \
	DATA ·roundConstants+(offset+4)(SB)/4, $b; \
	DATA ·roundConstants+(offset+8)(SB)/4, $c; \
	DATA ·roundConstants+(offset+12)(SB)/4, $d

CONSTANTS(0, 0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5)
CONSTANTS(16, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5)
CONSTANTS(32, 0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3)
CONSTANTS(48, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174)
CONSTANTS(64, 0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc)
CONSTANTS(80, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da)
CONSTANTS(96, 0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7)
CONSTANTS(112, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967)
CONSTANTS(128, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13)
CONSTANTS(144, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85)
CONSTANTS(160, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3)
CONSTANTS(176, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070)
CONSTANTS(192, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5)
CONSTANTS(208, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3)
CONSTANTS(224, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208)
CONSTANTS(240, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2)
GLOBL ·roundConstants(SB), RODATA|NOPTR, $256
