package com.rivanne.raft;

import com.rivanne.raft.Message.Attestation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The answers to one handshake or campaign, and the quorum rule that both share: a majority of
 * trusted replicas, or all replicas.
 *
 * <p>Answers are combined only if each names the boots that gave the others. Each was then given
 * after all those boots had started, so none comes from a boot that another answer knows to be
 * dead, and the damaged replicas among them were damaged at the same time.
 */
final class Tally {
  private record Answer(int rank, Trust trust, List<Long> bootIds) {
    boolean agreesWith(Answer other) {
      return bootIds.get(rank).equals(other.bootIds.get(rank))
          && bootIds.get(other.rank).equals(other.bootIds.get(other.rank));
    }
  }

  private final RaftConfig config;
  private final LocalState local;
  private final Map<Integer, Answer> peerAnswersByRank = new TreeMap<>();

  Tally(RaftConfig config, LocalState local) {
    this.config = config;
    this.local = local;
  }

  void recordAnswer(int rank, Attestation attestation) {
    peerAnswersByRank.put(rank, createAnswer(rank, attestation));
  }

  boolean hasQuorum() {
    List<Answer> answers = collectAnswers();
    List<Answer> trusted =
        answers.stream().filter(answer -> answer.trust == Trust.TRUSTED).toList();
    return containsAgreeingSet(trusted, config.getMajority())
        || (containsAgreeingSet(answers, config.getMemberCount()) && !isMajorityDamaged());
  }

  boolean isMajorityDamaged() {
    return collectAnswers().stream().filter(answer -> answer.trust == Trust.DAMAGED).count()
        >= config.getMajority();
  }

  List<Integer> getAwaitedIds() {
    return config
        .getPeerRanks()
        .filter(rank -> !peerAnswersByRank.containsKey(rank))
        .mapToObj(config.memberIds()::get)
        .toList();
  }

  private List<Answer> collectAnswers() {
    Answer localAnswer = createAnswer(config.getLocalRank(), local.createAttestation());
    List<Answer> answers = new ArrayList<>(List.of(localAnswer));
    peerAnswersByRank.values().stream().filter(localAnswer::agreesWith).forEach(answers::add);
    return answers;
  }

  private Answer createAnswer(int rank, Attestation attestation) {
    int memberCount = config.getMemberCount();
    Invariants.checkRange("bootIds length", attestation.bootIds().size(), memberCount, memberCount);
    return new Answer(rank, attestation.trust(), attestation.bootIds());
  }

  private static boolean containsAgreeingSet(List<Answer> answers, int size) {
    if (size == 0 || answers.size() < size) {
      return size == 0;
    }
    List<Answer> others = answers.subList(1, answers.size());
    List<Answer> agreeing = others.stream().filter(answers.getFirst()::agreesWith).toList();
    return containsAgreeingSet(agreeing, size - 1) || containsAgreeingSet(others, size);
  }
}
