// Drives the dashboard of a real cluster in Chromium. Screenshots go to target/screenshots.
// CHROMIUM names the browser's executable, if it is not `chromium` on the PATH.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { chromium } from "playwright-core";

const SHARD_COUNT = 4;
const MARKUP_ID = "<img src=x onerror=alert(1)>";

const clusterDirectory = mkdtempSync(join(tmpdir(), "rivanne-dashboard-"));
const pageErrors = [];
let browser;
let signInUrl;

function runCommand(command, ...values) {
  const words = [...command.split(" "), ...values, "--cluster", clusterDirectory];
  return execFileSync("./rivanne", words, { encoding: "utf8" }).trim();
}

function submitOrder(firm, side, id) {
  runCommand(
    `order submit --firm ${firm} --side ${side} --instrument RV0001 --price 1000.25 --quantity 60 --client-order-id`,
    id,
  );
}

function issueToken(credentialArguments) {
  const file = runCommand(`credential ${credentialArguments}`);
  return readFileSync(file, "utf8").match(/^token=(.*)/m)[1];
}

function launchBrowser(...flags) {
  const executablePath = execFileSync("which", [process.env.CHROMIUM ?? "chromium"])
    .toString()
    .trim();
  return chromium.launch({ executablePath, args: ["--disable-quic", "--disable-gpu", ...flags] });
}

async function openPage(url, options = {}) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 1000 }, ...options });
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) {
      pageErrors.push(message.text());
    }
  });
  await page.goto(url);
  return page;
}

function waitForText(page, selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

async function submitLookup(page, firm, clientOrderId = "") {
  await page.getByLabel("Firm").fill(firm);
  await page.getByLabel("Client order ID").fill(clientOrderId);
  await page.getByRole("button", { name: "Look up" }).click();
}

function saveScreenshot(page, name) {
  return page.screenshot({ path: `target/screenshots/${name}.png`, fullPage: true });
}

before(async () => {
  runCommand(`up --shards ${SHARD_COUNT} --gateways 1 --firms 10`);
  signInUrl = new URL(runCommand("dashboard"));
  submitOrder(1, "sell", "private");
  submitOrder(2, "buy", MARKUP_ID);
  browser = await launchBrowser();
});

afterEach(() => assert.deepEqual(pageErrors, []));

after(async () => {
  await browser?.close();
  runCommand("down");
  rmSync(clusterDirectory, { recursive: true });
});

test("shows the phases and an auction's indicative price", async () => {
  runCommand("auction start RV0002 --type opening");
  runCommand("instrument halt RV0003");
  for (const terms of ["buy --price 20.08 --quantity 90", "sell --price 20.02 --quantity 35"]) {
    runCommand(
      `order submit --firm 9 --instrument RV0002 --side ${terms} --client-order-id`,
      terms,
    );
  }
  const page = await openPage(signInUrl.href);
  await waitForText(page, "#phase-counts", "Trading2,398Auction1Halted1Closed0");
  await waitForText(page, "#schedule", "no schedule");
  await saveScreenshot(page, "market");
  await page.getByLabel("Phase").selectOption("auction");
  await waitForText(page, "#market-result h3", /^Instruments$/);
  await waitForText(page, "#market-result tr", "RV0002opening auction20.08003555buy");
  await page.close();
});

test("lists the firms above 80% of a credit limit", async () => {
  runCommand("firm limit 7-8 --max-gross-exposure 1000");
  for (const terms of ["7 --quantity 850", "8 --quantity 800"]) {
    runCommand(
      `order submit --instrument RV0004 --side buy --price 1 --client-order-id c --firm ${terms}`,
    );
  }
  const page = await openPage(signInUrl.href);
  await waitForText(page, "#credit-result h3", "1 firm above 80% of a limit");
  await waitForText(page, "#credit-result tr", "785.00850.00001,000.0000850.0000");
  await saveScreenshot(page, "credit");
  await page.close();
});

test("shows a healthy cluster, and looks up a firm and an order", async () => {
  const page = await openPage(signInUrl.href);
  await waitForText(page, "#health", "Healthy");
  await waitForText(page, "#summary", "9 of 9 nodes up · 1 fill");
  assert.equal(new URL(page.url()).hash, "");
  await page
    .locator("#shards li", { hasText: /M[123]/ })
    .nth(SHARD_COUNT - 1)
    .waitFor();
  assert.equal(await page.locator("#shards li").count(), SHARD_COUNT);

  submitOrder(3, "buy", "resting");
  await page.locator("#latency-chart polyline").first().waitFor({ state: "attached" });

  await submitLookup(page, "2");
  await waitForText(page, "td", "-60,015");
  await waitForText(page, "td", MARKUP_ID);
  await saveScreenshot(page, "healthy");
  await submitLookup(page, "2", MARKUP_ID);
  await waitForText(page, "td", "filled");
  await waitForText(page, "td", /T[\d:]{8}\.\d{6}Z$/);
  await submitLookup(page, "3");
  await waitForText(page, "td", "resting");
  await submitLookup(page, "3", "resting ");
  await waitForText(page, ".error", "The ID starts or ends with a space");
  await submitLookup(page, "3", "x".repeat(41));
  await waitForText(page, ".error", "must be 1 to 40");
  await submitLookup(page, "11");
  await waitForText(page, ".error", "firm 11 does not exist");

  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForFunction(() => document.documentElement.scrollWidth <= 390);
  await saveScreenshot(page, "narrow");
});

test("gives a firm only the lookup of its own data", async () => {
  const token = issueToken("desk --firms 2");
  const page = await openPage(`${signInUrl.origin}/#token=${token.slice(0, 9)}…`);
  await waitForText(page, ".error", "copy it again");
  await page.getByLabel("Token").fill("wrong");
  await page.keyboard.press("Enter");
  await waitForText(page, ".error", "the token is not valid for this cluster");
  await saveScreenshot(page, "sign-in");

  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
  await waitForText(page, "#summary", "desk");
  await submitLookup(page, "1");
  await waitForText(page, ".error", "may not act for firm 1");
  await submitLookup(page, "2");
  await waitForText(page, "td", MARKUP_ID);
  assert.equal(await page.locator("#shards").isVisible(), false);
  await saveScreenshot(page, "firm");

  runCommand("revoke desk");
  await waitForText(page, "#sign-in", "the token is not valid");
  assert.equal(await page.locator("td").count(), 0);
});

test("works over HTTPS with the gateway's certificate", async () => {
  const pem = readFileSync(join(clusterDirectory, "credentials/gateway-1.crt"));
  const publicKey = new X509Certificate(pem).publicKey.export({ type: "spki", format: "der" });
  const digest = createHash("sha256").update(publicKey).digest("base64");
  const pinnedBrowser = await launchBrowser(`--ignore-certificate-errors-spki-list=${digest}`);
  try {
    const page = await pinnedBrowser.newPage();
    await page.goto(signInUrl.href.replace("http:", "https:"));
    await waitForText(page, "#health", "Healthy");
    await submitLookup(page, "2");
    await waitForText(page, "td", MARKUP_ID);
  } finally {
    await pinnedBrowser.close();
  }
});

test("shows an outage, the recovery and a revocation", async () => {
  const page = await openPage(signInUrl.href, { colorScheme: "dark" });
  await waitForText(page, "#health", "Healthy");

  const firmPage = await openPage(`${signInUrl.origin}/#token=${issueToken("firm --firms 2")}`);
  await waitForText(firmPage, "#health", "Connected");

  runCommand("down ledger-1 ledger-2 ledger-3 matching-1");
  await waitForText(page, "#health", "Settlement stalled");
  await waitForText(page, "#events li", "matching-1 is down");
  await waitForText(page, "#events li", /matching-[23] became leader of shard/);
  runCommand("down matching-2");
  await page
    .locator("#shards .leaderless")
    .nth(SHARD_COUNT - 1)
    .waitFor();
  await waitForText(page, "#lag", "stalled");
  await waitForText(page, "#blocking", "Settlement waits for shards 0, 1, 2, 3");
  await waitForText(page, "main > :first-child", "start matching-1, matching-2");
  await saveScreenshot(page, "outage");
  await waitForText(firmPage, "#health", "Outage");
  await waitForText(firmPage, "#problems", "The ledger does not answer");
  await page.getByLabel("Phase").selectOption("halted");
  await waitForText(page, "#market-result h3", "the phase of 2,400 instruments is unknown");

  runCommand("up ledger-1 ledger-2 ledger-3");
  await waitForText(page, "#nodes li", "leader");
  await submitLookup(page, "2");
  await waitForText(page, "td", "-60,015");
  await waitForText(page, ".error", "Fills are unavailable");

  runCommand("down gateway-1");
  await waitForText(page, "#health", "does not answer");
  await waitForText(firmPage, "#problems", "The data below is stale");
  runCommand("up");
  await waitForText(firmPage, "#health", "Connected");
  await waitForText(page, "#health", "Healthy");

  runCommand("revoke dashboard");
  await waitForText(page, "#sign-in", "the token is not valid");
  assert.throws(() => runCommand("dashboard"), /has been revoked; run 'rivanne credential/);
});

// All shards of this cluster share their nodes, so the test edits a real response.
test("marks the shard that settlement waits for", async () => {
  const token = issueToken("viewer --firms all --read-only");
  const page = await openPage(`${signInUrl.origin}/#token=${token}`);
  await page.route("**/v1/status*", async (route) => {
    const status = await (await route.fetch()).json();
    await route.fulfill({ json: { ...status, lag_epochs: 40, blocking_shards: [2] } });
  });

  await waitForText(page, "#blocking", "Settlement waits for shard 2");
  assert.deepEqual(await page.locator("#shards .blocking b").allTextContents(), ["2"]);
  await page.unrouteAll({ behavior: "wait" });
});

async function openOperatorPage(name) {
  const token = issueToken(`${name} --firms all --read-only`);
  return await openPage(`${signInUrl.origin}/#token=${token}`);
}

test("shows a dash for a count or a rate that is unknown", async () => {
  const page = await openOperatorPage("totals");
  let timeMs = Date.now();
  await page.route("**/v1/status*", async (route) => {
    const status = await (await route.fetch()).json();
    status.shards[0].leader = null;
    timeMs += 60_000;
    await route.fulfill({ json: { ...status, time_ms: timeMs } });
  });

  await waitForText(page, "#summary", "– fills");
  await waitForText(page, "#shards li", "–");
  await page.unrouteAll({ behavior: "wait" });
});

test("lists live orders without the ledger, with the filter and the time", async () => {
  const page = await openOperatorPage("orders");
  await page.route("**/v1/statement*", (route) =>
    route.fulfill({ status: 503, json: { error: "cannot read the ledger" } }),
  );
  submitOrder(4, "buy", "live-order");
  await page.getByLabel("Instrument").fill("RV0001");
  await submitLookup(page, "4");

  await waitForText(page, "td", "live-order");
  await waitForText(page, ".error", "Balances are unavailable");
  await waitForText(page, "#lookup-result", /Firm 4, only RV0001, as of .*\d\d:\d\d:\d\d/);
});

test("names an order's trading day, and the archived days", async () => {
  const page = await openOperatorPage("archive");
  await submitLookup(page, "1", "private");
  await waitForText(page, "th", "Trading day");

  runCommand("day close 1");
  runCommand("day archive 1", join(clusterDirectory, "archives"));
  await submitLookup(page, "1", "private");

  await waitForText(page, "#lookup-result", "days through 1 are archived, and were not searched");
});

test("lists a bust beside its fill", async () => {
  const page = await openOperatorPage("busts");
  for (const side of ["sell", "buy"]) {
    runCommand(
      `order submit --firm 7 --side ${side} --instrument RV0007 --price 3 --quantity 5 --client-order-id ${side}`,
    );
  }
  runCommand("trade bust --instrument RV0007 --sequence 1 --reason test");
  await submitLookup(page, "7");

  await waitForText(page, "tr", "bustRV00071buybuy");
  await waitForText(page, "tr", "fillRV00071buybuy");
});

test("shows an order's limit and bust in full, with times in UTC", async () => {
  const token = issueToken("zone --firms all --read-only");
  const page = await openPage(`${signInUrl.origin}/#token=${token}`, {
    timezoneId: "Asia/Tokyo",
    viewport: { width: 1280, height: 800 },
  });
  await submitLookup(page, "7", "buy");

  await waitForText(page, "th", "Limit");
  await waitForText(page, "tr", "bustRV00071buybuy3.0000-5");
  await waitForText(page, "#summary", /\d UTC$/);
  await waitForText(page, ".caption", " UTC.");
  const orderRows = page.locator("#lookup-result .rows").first();
  assert.equal(await orderRows.evaluate((rows) => rows.scrollWidth - rows.clientWidth), 0);
});

test("lists a split between the fills", async () => {
  const page = await openOperatorPage("splits");
  for (const terms of ["5 --side sell", "6 --side buy"]) {
    runCommand(
      `order submit --firm ${terms} --instrument RV0008 --price 3 --quantity 10 --client-order-id s`,
    );
  }
  runCommand("instrument split RV0008 --ratio 3:2 --venue-account 10 --day 3 --id s");
  runCommand("day close 2");

  const splitRow = page.locator("#lookup-result tr", { hasText: "splitRV00085" });
  while ((await splitRow.count()) === 0) {
    await submitLookup(page, "6");
    await waitForText(page, "tr", "fillRV0008");
  }
  assert.match(await splitRow.locator("+ tr").textContent(), /fillRV0008/);
});

test("keeps a table's position and focus across polls", async () => {
  const page = await openOperatorPage("scroll");
  await page.setViewportSize({ width: 390, height: 800 });
  const rows = page.locator("#market-result .rows");
  await rows.evaluate((element) => {
    element.scrollTo(40, 30);
    element.focus();
  });
  const table = await rows.locator("table").elementHandle();

  await page.waitForFunction((element) => !element.isConnected, table);

  assert.deepEqual(
    await rows.evaluate((element) => [
      element.scrollLeft,
      element.scrollTop,
      element === document.activeElement,
    ]),
    [40, 30, true],
  );
});
