import { formatShards } from "./format.js";

/** @import {Status} from "./api.js" */

/**
 * @param {Status} previous
 * @param {Status} current
 * @returns {string[]} one sentence for each change of a node's state or of leaders
 */
export function describeChanges(previous, current) {
  const earlierStates = new Map(previous.nodes.map((node) => [node.name, node.state]));
  const changes = current.nodes
    .filter((node) => node.state !== earlierStates.get(node.name))
    .map((node) => `${node.name} is ${node.state}`);

  const movedShards = current.shards.filter(
    (shard, index) => shard.leader !== previous.shards[index].leader,
  );
  for (const leader of new Set(movedShards.map((shard) => shard.leader))) {
    const shards = movedShards.filter((shard) => shard.leader === leader).map(({ shard }) => shard);
    changes.push(describeLeader(leader, formatShards(shards)));
  }
  if (current.ledger_leader !== previous.ledger_leader) {
    changes.push(describeLeader(current.ledger_leader, "the ledger"));
  }
  return changes;
}

/**
 * @param {string | null} leader
 * @param {string} groups
 * @returns {string}
 */
function describeLeader(leader, groups) {
  return leader === null ? `no node leads ${groups}` : `${leader} became leader of ${groups}`;
}
