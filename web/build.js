// Builds the package into dist/ and the player page into build/player/. Needs Go.
import { execFileSync } from "node:child_process";
import { copyFileSync, readFileSync, rmSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";

const MAX_COMPRESSED_BYTES = 2_200_000;

process.chdir(import.meta.dirname);
rmSync("dist", { recursive: true, force: true });

const { version } = JSON.parse(readFileSync("package.json", "utf8"));
const linkerFlags = `-ldflags=-s -w -X main.version=${version}`;
// Inlining in the project's packages adds 56 kB to the download, and saves only 2% of the peer's CPU time.
const compilerFlags = "-gcflags=github.com/novellastream/chunkpay/...=-l";
execFileSync("go", ["build", "-trimpath", compilerFlags, linkerFlags, "-o", "dist/chunkpay.wasm", "./wasm"], {
  env: { ...process.env, GOOS: "js", GOARCH: "wasm" },
  stdio: "inherit",
});
const compiler = createRequire(import.meta.url).resolve("typescript/bin/tsc");
execFileSync(process.execPath, [compiler, "--project", "tsconfig.declarations.json"], { stdio: "inherit" });

// wasm_exec.js must come from the Go release that compiled the module.
const goRoot = execFileSync("go", ["env", "GOROOT"], { encoding: "utf8" }).trim();
/** Gives Go's runtime the timers of src/timers.ts. */
const goTimersPlugin = {
  name: "go-timers",
  setup: ({ onLoad }) =>
    onLoad({ filter: /wasm_exec\.js$/ }, ({ path }) => ({
      contents: `import { clearTimeout, setTimeout } from "./src/timers.js";\n${readFileSync(path, "utf8")}`,
      resolveDir: import.meta.dirname,
    })),
};
const common = {
  bundle: true,
  define: { PACKAGE_VERSION: JSON.stringify(version) },
  format: "esm",
  // The first version with import.meta. Go's module needs Chromium 75, and verification 67.
  target: "chrome64",
  // The fallback for Ed25519 has BigInt literals. They become calls, which only a supported platform evaluates.
  logOverride: { bigint: "silent" },
  alias: { "go-wasm-runtime": join(goRoot, "lib", "wasm", "wasm_exec.js") },
  plugins: [goTimersPlugin],
  banner: {
    js: "/*! Includes wasm_exec.js, Copyright 2018 The Go Authors, under Go's BSD-style license, and noble-curves and noble-hashes, Copyright 2022 Paul Miller, under the MIT license. */",
  },
};
const adapters = ["shaka", "dash", "videojs"].map((name) => `src/adapters/${name}.ts`);
// The names stay, so that a stack trace is readable.
await build({
  ...common,
  entryPoints: ["src/index.ts", ...adapters],
  outdir: "dist",
  minifyWhitespace: true,
  minifySyntax: true,
});
await build({
  ...common,
  entryPoints: ["src/classic.ts"],
  outfile: "dist/chunkpay.min.js",
  format: "iife",
  globalName: "chunkpayLibrary",
  target: "chrome53",
  define: { ...common.define, "import.meta.url": "undefined" },
  minify: true,
});
await build({
  ...common,
  entryPoints: ["player/player.ts", "player/player.css", "player/index.html"],
  loader: { ".html": "copy" },
  outdir: "build/player",
  minify: true,
});
copyFileSync("dist/chunkpay.wasm", "build/player/chunkpay.wasm");

const compressedBytes = ["dist/chunkpay.wasm", "dist/index.js"]
  .map((path) => gzipSync(readFileSync(path)).length)
  .reduce((sum, size) => sum + size);
if (compressedBytes > MAX_COMPRESSED_BYTES) {
  throw new Error(`the download has ${compressedBytes} bytes with gzip, maximum ${MAX_COMPRESSED_BYTES}`);
}
console.error(`The download has ${compressedBytes} bytes with gzip.`);
