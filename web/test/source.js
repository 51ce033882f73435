import { join } from "node:path";
import { build } from "esbuild";

/** Imports a module of src/ into Node.js, as in a page that is online and served securely. */
export async function importSource(name) {
  const { outputFiles } = await build({
    entryPoints: [join(import.meta.dirname, "../src", name)],
    bundle: true,
    format: "esm",
    external: ["go-wasm-runtime"],
    define: { isSecureContext: "true", "navigator.onLine": "true" },
    write: false,
  });
  return import(`data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`);
}
