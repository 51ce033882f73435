// A local cluster of real processes, driven through the command line as a user would.
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { cp, mkdir, mkdtemp, readFile, rename, rm } from "node:fs/promises";
import { get } from "node:https";
import { text } from "node:stream/consumers";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export const runProgram = promisify(execFile);
export const WEB_DIRECTORY = join(import.meta.dirname, "..");
export const ALLOWANCE = 5_000_000;
export const CHUNK_BYTES = 256 * 1024;
export const SEGMENT_SECONDS = 2;

const TITLE_SECONDS = 180;
const BUILD_DIRECTORY = join(WEB_DIRECTORY, "build", "test");
const EXECUTABLE = join(BUILD_DIRECTORY, "chunkpay");

/** Polls until `check` returns a truthy value, and returns it. */
export async function waitUntil(description, check, timeoutMs = 90_000) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(100)) {
    const result = await check();
    if (result) return result;
  }
  assert.fail(`timed out after ${timeoutMs} ms waiting until ${description}`);
}

/** Returns a directory that `make` fills once for each checkout, even if several test files run at once. */
export async function makeOnce(name, make) {
  const directory = join(BUILD_DIRECTORY, name);
  if (existsSync(directory)) return directory;
  await mkdir(BUILD_DIRECTORY, { recursive: true });
  const temporary = await mkdtemp(`${directory}.`);
  await make(temporary);
  await rename(temporary, directory).catch(() => rm(temporary, { recursive: true }));
  return directory;
}

export function makeSampleTitle() {
  const script = join(WEB_DIRECTORY, "../scripts/make-sample-title.sh");
  return makeOnce(`sample-${TITLE_SECONDS}`, (directory) => runProgram(script, [directory, TITLE_SECONDS]));
}

/** Stops a child, by default as Ctrl-C does, and waits until its output has ended. */
async function stopProcess(child, signal = "SIGINT") {
  if (child.kill(signal)) await once(child, "close");
}

export class Cluster {
  #children = [];

  /**
   * Starts a cluster with the title "sample", whose 720p rendition is premium. It is on loopback, unless `serviceHost`
   * names this host in a network of its own, where it has the fixed ports of `chunkpay init`.
   */
  static async start(serviceHost) {
    const cluster = new Cluster();
    await Promise.all([
      makeSampleTitle(),
      runProgram("go", ["build", "-o", EXECUTABLE, "../cmd/chunkpay"], { cwd: WEB_DIRECTORY }),
    ]);
    cluster.directory = await mkdtemp(join(tmpdir(), "chunkpay-web-"));
    try {
      if (serviceHost) {
        const flags = ["--gateways", serviceHost, "--origin", `${serviceHost}:7080`, "--listen-host", "::"];
        await runProgram(EXECUTABLE, ["init", "--dir", cluster.directory, "--shards", "4", ...flags]);
      }
      const lines = cluster.#spawn(["up"]).lines;
      await waitUntil("the cluster is ready", () => lines.some((line) => line.includes("is ready")));
      cluster.originUrl = lines.join("\n").match(/http:\S+/)[0];
      const gateways = lines.filter((line) => line.startsWith("gateway")).map((line) => line.split(/\s+/));
      cluster.gatewayUrls = gateways.map((columns) => columns[2]);
      cluster.gatewayAdminUrls = gateways.map((columns) => columns[3]);
      const listProcessIds = (role) =>
        lines.filter((line) => line.startsWith(role)).map((line) => Number(line.split(/\s+/)[1]));
      cluster.processIds = Object.fromEntries(
        ["broker", "gateway", "origin"].map((role) => [role, listProcessIds(role)]),
      );
      cluster.publisherKey = await cluster.publishSample("sample");
      return cluster;
    } catch (error) {
      await cluster.stop();
      throw error;
    }
  }

  async stop() {
    for (const child of this.#children.toReversed()) await stopProcess(child);
    await rm(this.directory, { recursive: true });
  }

  /** Runs a command with --json and returns its result. */
  async run(...commandArguments) {
    const running = runProgram(EXECUTABLE, [...commandArguments, "--dir", this.directory, "--json"]);
    const { stdout } = await running.catch((error) => {
      // `balance` fails for an uploader that has earned nothing yet, but still prints its empty account.
      if (error.stdout?.includes('"exists": false')) return error;
      throw error;
    });
    return JSON.parse(stdout);
  }

  /** Publishes a copy of a title in the origin's own directory, and returns the publisher's key. */
  async publish(titleDirectory, name, ...flags) {
    await cp(titleDirectory, this.resolveOriginPath(name), { recursive: true });
    return (await this.run("publish", this.resolveOriginPath(name), "--name", name, ...flags)).publisher_key;
  }

  async publishSample(name) {
    return this.publish(await makeSampleTitle(), name, "--premium", "720p/index.m3u8");
  }

  resolveOriginPath(...names) {
    return join(this.directory, "origin", ...names);
  }

  async grantAllowance(...accounts) {
    await Promise.all(accounts.map((account) => this.run("deposit", account, ALLOWANCE, "--class", "allowance")));
  }

  /** Returns the sum of a metric over gateways, by default all, or undefined if none exports that series. */
  async readGatewayMetric(name, adminUrls = this.gatewayAdminUrls) {
    const ca = await readFile(join(this.directory, "keys", "ca.crt"));
    let sum;
    for (const url of adminUrls) {
      const [response] = await once(get(`${url}/metrics`, { ca }), "response");
      const line = (await text(response)).split("\n").find((line) => line.startsWith(`chunkpay_gateway_${name} `));
      if (line) sum = (sum ?? 0) + Number(line.split(" ")[1]);
    }
    return sum;
  }

  /** Returns an account's balance once all its chains are settled. */
  waitForSettlement(account) {
    return waitUntil(`the escrow of ${account} is refunded`, async () => {
      const balance = await this.run("balance", account);
      return balance.escrow === 0 && balance;
    });
  }

  /** Starts `chunkpay watch` on the sample title. */
  startNativePeer(account, ...flags) {
    return this.watchTitle("sample", account, ...flags);
  }

  watchTitle(title, account, ...flags) {
    return this.startWatch([], title, account, "--loopback-peers", ...flags);
  }

  /** Starts `chunkpay watch` through the command `prefix`, which may enter another network namespace. */
  async startWatch(prefix, title, account, ...flags) {
    const { child, lines } = this.#spawn(["watch", title, "--account", account, "--json", ...flags], prefix);
    const getStatus = () => JSON.parse(lines.at(-1) ?? "{}");
    await waitUntil(`${account} is connected`, () => getStatus().connected);
    return {
      getStatus,
      async readSegment(rendition, index) {
        const response = await fetch(new URL(`${rendition}/segment${index}.m4s`, getStatus().url));
        assert.equal(response.status, 200);
        return Buffer.from(await response.arrayBuffer());
      },
      /** Returns the final status. */
      stop: (signal) => stopProcess(child, signal).then(getStatus),
    };
  }

  #spawn(commandArguments, prefix = []) {
    const [program, ...programArguments] = [...prefix, EXECUTABLE, ...commandArguments, "--dir", this.directory];
    const child = spawn(program, programArguments, {
      cwd: join(WEB_DIRECTORY, ".."),
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.#children.push(child);
    const lines = [];
    createInterface(child.stdout).on("line", (line) => lines.push(line));
    return { child, lines };
  }
}
