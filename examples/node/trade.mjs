// Firm 1 sells to firm 2 over the binary protocol of docs/firms/protocol.md, without any library.
// A production client would also reconnect, resend, and resume its subscription from a cursor.
//
// Usage: node trade.mjs CREDENTIAL_FILE

import { randomBytes, randomUUID, X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { connect } from "node:tls";
import { encodeFrame, encodeGroup, encodeInteger, encodeText, readMessages } from "./wire.mjs";

/** @import {Message} from "./wire.mjs" */
/** @typedef {{tradingDay: number, shardCount: number, instrumentId: number, shard: number}} Venue */

const TEMPLATE = {
  LOGON: 1,
  LOGON_ACCEPTED: 2,
  HEARTBEAT: 3,
  SESSION_ERROR: 4,
  REQUEST: 5,
  RESULT: 6,
  SUBSCRIBE: 7,
  REPORT: 8,
  PROGRESS: 9,
  NET: 10,
  EPOCH_SETTLED: 11,
};
const FILLS_AND_NETS = 0b101;
const FROM_NOW = -1;
const CASH = -1;
const BUY = 0b000;
const SELL = 0b100;
const SYMBOL = "RV0003";
const PRICE_UNITS = 125_000;
const QUANTITY = 100;

/**
 * @param {string} token
 * @returns {Buffer}
 */
function encodeLogon(token) {
  const block = [
    randomBytes(8), // streamId
    encodeInteger(0, 8), // highestFillEpoch
    encodeInteger(0, 8), // referenceDigest
    encodeInteger(0, 8), // sessionId
    encodeInteger(0, 2), // gracePeriodMs
  ];
  return encodeFrame(TEMPLATE.LOGON, block, encodeText(token));
}

/**
 * @param {Message} message
 * @returns {Venue}
 */
function decodeLogonAccepted({ block, rest }) {
  rest.readGroup(() => null); // permittedFirms
  const instruments = rest.readGroup((element) => ({
    shard: element.readUInt16LE(8),
    symbol: rest.readText(1),
  }));
  const instrumentId = instruments.findIndex(({ symbol }) => symbol === SYMBOL);
  if (instrumentId < 0) {
    throw new Error(`the venue does not list ${SYMBOL}`);
  }
  return {
    tradingDay: block.readUInt16LE(8),
    shardCount: block.readUInt16LE(10),
    instrumentId,
    shard: instruments[instrumentId].shard,
  };
}

/**
 * @param {Venue} venue
 * @returns {Buffer}
 */
function encodeSubscribe(venue) {
  const firmRange = Buffer.concat([encodeInteger(1, 4), encodeInteger(2, 4)]);
  const cursor = Array(venue.shardCount).fill(encodeInteger(FROM_NOW, 8));
  const block = [encodeInteger(FROM_NOW, 8), encodeInteger(FILLS_AND_NETS, 1)];
  return encodeFrame(TEMPLATE.SUBSCRIBE, block, encodeGroup([firmRange]), encodeGroup(cursor));
}

/**
 * @param {Venue} venue
 * @param {number} sequence
 * @param {number} firm
 * @param {number} attributes
 * @returns {Buffer}
 */
function encodeOrder(venue, sequence, firm, attributes) {
  const block = [
    encodeInteger(sequence, 8),
    encodeInteger(0, 8), // clientOrderNumber
    encodeInteger(0, 8), // originalOrderNumber
    encodeInteger(PRICE_UNITS, 8),
    encodeInteger(QUANTITY, 8),
    encodeInteger(firm, 4),
    encodeInteger(venue.instrumentId, 2),
    encodeInteger(0, 1), // shardWide
    encodeInteger(0, 1), // options
    encodeInteger(venue.tradingDay, 2),
    encodeInteger(attributes, 1),
  ];
  return encodeFrame(TEMPLATE.REQUEST, block, encodeText(randomUUID()), encodeText(""));
}

/**
 * @param {bigint} units of 0.0001
 * @returns {string}
 */
function formatUnits(units) {
  return String(units).replace(/\d+/, (digits) => digits.padStart(5, "0").replace(/\d{4}$/, ".$&"));
}

/**
 * @param {Message} message a result, a fill or a net
 * @returns {string}
 */
function describeEvent({ templateId, block }) {
  if (templateId === TEMPLATE.RESULT) {
    if (block[18] !== 0) {
      throw new Error(`request ${block.readBigInt64LE(0)} got reason ${block[18]}`);
    }
    return `request ${block.readBigInt64LE(0)}: accepted as order ${block.readBigInt64LE(8)}`;
  }
  if (templateId === TEMPLATE.REPORT) {
    const price = formatUnits(block.readBigInt64LE(32));
    return `firm ${block.readInt32LE(64)}: filled ${block.readBigInt64LE(40)} at ${price}`;
  }
  const change = (block.readBigInt64LE(16) << 64n) + block.readBigUInt64LE(8);
  const amount =
    block.readInt32LE(28) === CASH ? `${formatUnits(change)} CASH` : `${change} ${SYMBOL}`;
  return `firm ${block.readInt32LE(24)}: settled ${amount} in epoch ${block.readBigInt64LE(0)}`;
}

const properties = readFileSync(process.argv[2], "utf8").matchAll(/^(\w+)=(.*)/gm);
const credential = Object.fromEntries([...properties].map(([, key, value]) => [key, value]));
const gateway = new URL(`tls://${credential.gateways.split(",")[0]}`);
const socket = connect({
  host: gateway.hostname,
  port: Number(gateway.port),
  ca: new X509Certificate(Buffer.from(credential.ca_certificate, "base64")).toString(),
});
const messages = readMessages(socket);
setInterval(() => socket.write(encodeFrame(TEMPLATE.HEARTBEAT, [])), 1_000).unref();
setTimeout(
  () => socket.destroy(new Error("the orders did not settle within 30 s")),
  30_000,
).unref();

/**
 * @param {number[]} templateIds
 * @returns {Promise<Message>} the next message that has one of `templateIds`
 */
async function receiveMessage(...templateIds) {
  while (true) {
    const { value: message } = await messages.next();
    if (message.templateId === TEMPLATE.SESSION_ERROR) {
      throw new Error(`session error ${message.block[0]}: ${message.rest.readText(2)}`);
    }
    if (templateIds.includes(message.templateId)) {
      return message;
    }
  }
}

socket.write(encodeLogon(credential.token));
const venue = decodeLogonAccepted(await receiveMessage(TEMPLATE.LOGON_ACCEPTED));

// Events can be missed until the gateway has resolved "from now" for the shard and the ledger.
socket.write(encodeSubscribe(venue));
const unresolvedSources = new Set([venue.shard, "ledger"]);
while (unresolvedSources.size > 0) {
  const { templateId, block } = await receiveMessage(TEMPLATE.PROGRESS, TEMPLATE.EPOCH_SETTLED);
  unresolvedSources.delete(templateId === TEMPLATE.PROGRESS ? block.readUInt16LE(16) : "ledger");
}

socket.write(encodeOrder(venue, 1, 1, SELL));
socket.write(encodeOrder(venue, 2, 2, BUY));
// Each firm gets a result, a fill, a change of cash and a change of position.
for (let eventCount = 0; eventCount < 8; eventCount++) {
  console.log(describeEvent(await receiveMessage(TEMPLATE.RESULT, TEMPLATE.REPORT, TEMPLATE.NET)));
}
socket.destroy();
