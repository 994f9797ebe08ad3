package com.rivanne.raft;

import com.rivanne.raft.Message.Attestation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The answers to one handshake or campaign, and the quorum rule that both share: a majority of
 * trusted voters, or all electors. Only answers with the local membership count.
 *
 * <p>Answers are combined only if each names the boots that gave the others. Each was then given
 * after all those boots had started, so none comes from a boot that another answer knows to be
 * dead, and the damaged replicas among them were damaged at the same time.
 *
 * <p>A replica that has lost only its snapshot does not count as damaged beside an undamaged one
 * whose log is as up to date as the lost one. Its term is intact, and with its log it would have
 * granted every vote that the other grants. Without such a replica, all electors are no quorum:
 * they cannot tell an uncommitted end of the lost log from one that an old disk has forgotten.
 */
final class Tally {
  private record Answer(int nodeId, Attestation attestation) {
    boolean isConsistentWith(Answer other) {
      return getBootId(nodeId) == other.getBootId(nodeId)
          && getBootId(other.nodeId) == other.getBootId(other.nodeId)
          && attestation.membership().hasSameVersion(other.attestation.membership());
    }

    long getBootId(int id) {
      return attestation.boots().getAnnouncedId(id);
    }

    boolean coversLogOf(Answer damaged) {
      return !hasTrust(Trust.DAMAGED)
          && attestation.logEnd().compareWith(damaged.attestation.logEnd()) >= 0;
    }

    boolean isCoveredByAny(List<Answer> answers) {
      return answers.stream().anyMatch(other -> other.coversLogOf(this));
    }

    boolean hasLostLog() {
      return hasTrust(Trust.DAMAGED) && !attestation.logEnd().equals(LogEnd.UNKNOWN);
    }

    boolean hasTrust(Trust trust) {
      return attestation.trust() == trust;
    }
  }

  private final RaftConfig config;
  private final LocalState local;
  private final Map<Integer, Answer> answersByPeerId = new TreeMap<>();

  Tally(RaftConfig config, LocalState local) {
    this.config = config;
    this.local = local;
  }

  void recordAnswer(int peerId, Attestation attestation) {
    answersByPeerId.put(peerId, new Answer(peerId, attestation));
  }

  boolean hasQuorum() {
    return hasTrustedMajority()
        || (isUnanimous() && !isDamagedMajority(collectAnswers()) && !hasUncoveredLog());
  }

  boolean hasTrustedMajority() {
    Membership membership = local.getMembership();
    List<Answer> trusted =
        collectAnswers().stream()
            .filter(answer -> answer.hasTrust(Trust.TRUSTED) && membership.isVoter(answer.nodeId))
            .toList();
    List<Integer> retainedIds = membership.getRetainedIds();
    List<Answer> retained =
        trusted.stream().filter(answer -> retainedIds.contains(answer.nodeId)).toList();
    return containsAgreeingSet(trusted, membership.getMajority())
        || (!retainedIds.isEmpty() && containsAgreeingSet(retained, retainedIds.size()));
  }

  boolean isUnanimous() {
    return containsAgreeingSet(collectAnswers(), local.getMembership().getElectorIds().size());
  }

  /**
   * Returns whether a majority is damaged, apart from replicas that may yet create the group, or
   * only a lost log has entries that may be committed.
   */
  boolean isMajorityLost() {
    return isDamagedMajority(
            collectAnswers().stream()
                .filter(answer -> !(answer.attestation.mayCreateGroup() && local.getTerm() == 0))
                .toList())
        || (hasUncoveredLog() && isUnanimous() && !hasTrustedMajority());
  }

  List<Integer> getAwaitedIds() {
    return local.getMembership().getElectorIds().stream()
        .filter(id -> id != config.localId() && !answersByPeerId.containsKey(id))
        .toList();
  }

  private boolean isDamagedMajority(List<Answer> answers) {
    Membership membership = local.getMembership();
    long damagedCount =
        answers.stream()
            .filter(answer -> answer.hasTrust(Trust.DAMAGED) && membership.isVoter(answer.nodeId))
            .filter(damaged -> !damaged.isCoveredByAny(answers))
            .count();
    return 2 * damagedCount > membership.getMinVoterCount();
  }

  private boolean hasUncoveredLog() {
    List<Answer> answers = collectAnswers();
    return answers.stream()
        .anyMatch(answer -> answer.hasLostLog() && !answer.isCoveredByAny(answers));
  }

  private List<Answer> collectAnswers() {
    Answer localAnswer = new Answer(config.localId(), local.createAttestation());
    return Stream.concat(Stream.of(localAnswer), answersByPeerId.values().stream())
        .filter(
            answer ->
                local.getMembership().getElectorIds().contains(answer.nodeId)
                    && localAnswer.isConsistentWith(answer))
        .toList();
  }

  private static boolean containsAgreeingSet(List<Answer> answers, int size) {
    if (size == 0 || answers.size() < size) {
      return size == 0;
    }
    List<Answer> others = answers.subList(1, answers.size());
    List<Answer> agreeing = others.stream().filter(answers.getFirst()::isConsistentWith).toList();
    return containsAgreeingSet(agreeing, size - 1) || containsAgreeingSet(others, size);
  }
}
