// The build resolves this to wasm_exec.js of the Go release. It defines the global class Go.
declare module "go-wasm-runtime";
