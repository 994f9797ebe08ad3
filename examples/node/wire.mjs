// The framing and encoding of docs/firms/protocol.md.

/** @typedef {{templateId: number, block: Buffer, rest: Reader}} Message */

const SCHEMA_ID = 21078;
const SCHEMA_VERSION = 0;
const LENGTH_BYTES = 4;
const HEADER_BYTES = 8;

/**
 * @param {number | bigint} value
 * @param {number} byteCount
 * @returns {Buffer}
 */
export function encodeInteger(value, byteCount) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigInt64LE(BigInt(value));
  return bytes.subarray(0, byteCount);
}

/**
 * @param {string} text
 * @returns {Buffer}
 */
export function encodeText(text) {
  return Buffer.concat([encodeInteger(Buffer.byteLength(text), 1), Buffer.from(text)]);
}

/**
 * @param {Buffer[]} elements at least one, all of the same length
 * @returns {Buffer}
 */
export function encodeGroup(elements) {
  const header = [elements[0].length, elements.length].map((value) => encodeInteger(value, 2));
  return Buffer.concat([...header, ...elements]);
}

/**
 * @param {number} templateId
 * @param {Buffer[]} fields of the block
 * @param {Buffer[]} groupsAndTexts
 * @returns {Buffer}
 */
export function encodeFrame(templateId, fields, ...groupsAndTexts) {
  const block = Buffer.concat(fields);
  const header = [block.length, templateId, SCHEMA_ID, SCHEMA_VERSION].map((value) =>
    encodeInteger(value, 2),
  );
  const payload = Buffer.concat([...header, block, ...groupsAndTexts]);
  return Buffer.concat([encodeInteger(payload.length, LENGTH_BYTES), payload]);
}

/**
 * @param {AsyncIterable<Buffer>} socket
 * @returns {AsyncGenerator<Message, never>}
 */
export async function* readMessages(socket) {
  let input = Buffer.alloc(0);
  for await (const chunk of socket) {
    input = Buffer.concat([input, chunk]);
    while (input.length >= LENGTH_BYTES && input.length >= LENGTH_BYTES + input.readUInt32LE()) {
      const frameEnd = LENGTH_BYTES + input.readUInt32LE();
      const rest = new Reader(input.subarray(LENGTH_BYTES, frameEnd));
      input = input.subarray(frameEnd);
      const header = rest.readBytes(HEADER_BYTES);
      yield {
        templateId: header.readUInt16LE(2),
        block: rest.readBytes(header.readUInt16LE(0)),
        rest,
      };
    }
  }
  throw new Error("the gateway closed the connection");
}

/** Reads the parts of one message in order. */
class Reader {
  #bytes;

  /** @param {Buffer} bytes */
  constructor(bytes) {
    this.#bytes = bytes;
  }

  /**
   * @param {number} byteCount
   * @returns {Buffer}
   */
  readBytes(byteCount) {
    const bytes = this.#bytes.subarray(0, byteCount);
    this.#bytes = this.#bytes.subarray(byteCount);
    return bytes;
  }

  /**
   * @param {1 | 2} lengthBytes
   * @returns {string}
   */
  readText(lengthBytes) {
    return this.readBytes(this.readBytes(lengthBytes).readUIntLE(0, lengthBytes)).toString();
  }

  /**
   * @template Element
   * @param {(block: Buffer) => Element} decodeElement also reads the element's groups and texts
   * @returns {Element[]}
   */
  readGroup(decodeElement) {
    const blockLength = this.readBytes(2).readUInt16LE();
    const length = this.readBytes(2).readUInt16LE();
    return Array.from({ length }, () => decodeElement(this.readBytes(blockLength)));
  }
}
