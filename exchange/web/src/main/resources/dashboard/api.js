// The parts of openapi.yaml that the dashboard reads.

/**
 * @typedef {{name: string, role: string, state: string}} ClusterNode
 *
 * @typedef {object} Shard
 * @property {number} shard
 * @property {string | null} leader
 * @property {string[]} replicas
 * @property {number} term
 * @property {number} open_epoch
 * @property {number} fill_count
 *
 * @typedef {object} Gateway
 * @property {string} name
 * @property {number} process_id
 * @property {number} session_count
 * @property {number[]} request_counts
 * @property {Record<string, number>} refusal_counts
 * @property {number[]} latency_counts
 *
 * @typedef {object} Status
 * @property {number} time_ms
 * @property {number} settled_epoch
 * @property {number | null} lag_epochs
 * @property {boolean} settlement_stalled
 * @property {number[]} blocking_shards
 * @property {string[]} problems
 * @property {ClusterNode[]} nodes
 * @property {Shard[]} shards
 * @property {string | null} ledger_leader
 * @property {number[]} latency_bounds_us
 * @property {Gateway[]} gateways
 */

/**
 * @typedef {Record<string, string | number | null>} Row
 *
 * @typedef {{symbol: string, state: string, auction: Row | null}} Instrument
 *
 * @typedef {object} OtherResources
 * @property {{instruments: Instrument[], state_counts: Record<string, number>}} instruments
 * @property {{upcoming: {phase: string, local_time: string}[]}} schedule
 * @property {Status} status
 * @property {{name: string, firms: string}} credential
 * @property {{orders: Row[], archived_through_day: number | null}} orders
 * @property {{from_epoch: number, to_epoch: number, lines: Row[]}} statement
 * @property {Record<"fills" | "busts" | "splits", Row[]> & Page} fills
 *
 * @typedef {{next_cursor: string, has_more: boolean}} Page
 *
 * @typedef {{firms: Row[], firm_count: number, stale_shards: number[]}} CreditWarnings
 *
 * @typedef {{"orders/live": {orders: Row[]}, "credit/warnings": CreditWarnings}} NestedResources
 *
 * @typedef {OtherResources & NestedResources} Resources
 */

const TOKEN_KEY = "rivanne-token";
const POLLED_RESOURCES = new Set(["status", "credential", "instruments", "schedule"]);
const POLL_TIMEOUT_MS = 5_000;
const READ_TIMEOUT_MS = 30_000;
const UNAUTHORIZED = 401;
// A request header cannot carry other characters, or many more.
const TOKEN_SYNTAX = /^[!-~]{1,1024}$/;

export class ApiError extends Error {
  /**
   * @param {number} statusCode
   * @param {string} message
   */
  constructor(statusCode, message) {
    super(message);
    this.statusCode = statusCode;
    this.isTokenRefused = statusCode === UNAUTHORIZED;
  }
}

/** @returns {string} the token, which lasts as long as the browser tab, or an empty string */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/**
 * @template {keyof Resources} Name
 * @param {Name} name
 * @param {Record<string, string>} parameters those with an empty value are left out
 * @returns {Promise<Resources[Name]>}
 */
export async function fetchResource(name, parameters = {}) {
  if (!TOKEN_SYNTAX.test(getToken())) {
    throw new ApiError(UNAUTHORIZED, "the token is not valid; copy it again, without other text");
  }
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  const response = await fetch(`v1/${name}?${query}`, {
    headers: { authorization: `Bearer ${getToken()}` },
    signal: AbortSignal.timeout(POLLED_RESOURCES.has(name) ? POLL_TIMEOUT_MS : READ_TIMEOUT_MS),
  }).catch((cause) => {
    throw new Error("This gateway does not answer", { cause });
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ApiError(response.status, body.error);
  }
  return body;
}
