package com.rivanne.matching.book;

import java.util.Arrays;

/**
 * The far levels of one side of a book: a B+ tree from a rank to a quantity and an opaque queue
 * word. A higher rank is a better price. Not thread-safe.
 *
 * <p>A branch entry holds a lower bound on the ranks of its subtree and their total quantity, so
 * every operation is logarithmic, including the depth check of a fill-or-kill order. Nodes are
 * searched from the best entry, which is last, because most activity is near the best price.
 */
final class LevelTree {
  /** Below every rank. Adding a rank to it does not overflow. */
  static final long NO_RANK = Long.MIN_VALUE / 2;

  /** The queue word of a level that {@link #addQuantity} has just created. */
  static final long EMPTY_QUEUE = 0;

  private static final int NODE_CAPACITY = 64;
  // A search first takes steps of this many entries, so that it reads few cache lines.
  private static final int SEARCH_STRIDE = 8;
  private static final int RANK = 0;
  private static final int QUANTITY = 1;
  private static final int QUEUE = 2;
  private static final int ENTRY_WORDS = 3;

  private final LevelMemory memory;
  private Node root = new Node(true);
  private long bestRank = NO_RANK;
  private int levelCount;
  // The selected level, valid until the next call that adds or removes a level.
  private Node selectedLeaf = root;
  private int selectedIndex;

  LevelTree(LevelMemory memory) {
    this.memory = memory;
  }

  int getLevelCount() {
    return levelCount;
  }

  long getBestRank() {
    return bestRank;
  }

  /** Adds {@code quantity} to the level at {@code rank}, creating it if absent, and selects it. */
  void addQuantity(long rank, long quantity) {
    if (root.count == NODE_CAPACITY) {
      Node parent = new Node(false);
      parent.insertChild(0, root, root.sumQuantity(0));
      root = parent;
    }
    Node node = root;
    while (!node.leaf) {
      node = node.addToSubtree(rank, quantity);
    }
    int index = node.findFloor(rank);
    if (index >= 0 && node.getRank(index) == rank) {
      node.addQuantity(index, quantity);
    } else {
      node.insertEntry(++index, rank, quantity);
      bestRank = Math.max(bestRank, rank);
      levelCount++;
      memory.addFarLevels(1);
    }
    selectLevel(node, index);
  }

  /** Subtracts {@code quantity} from the existing level at {@code rank}, and selects it. */
  void subtractQuantity(long rank, long quantity) {
    Node node = root;
    int index = node.findFloor(rank);
    while (!node.leaf) {
      node.addQuantity(index, -quantity);
      node = node.children[index];
      index = node.findFloor(rank);
    }
    if (index < 0 || node.getRank(index) != rank || node.getQuantity(index) < quantity) {
      throw new IllegalStateException("no level at rank " + rank + " has quantity " + quantity);
    }
    node.addQuantity(index, -quantity);
    selectLevel(node, index);
  }

  /** Selects the best level of a non-empty tree, and subtracts and returns its whole quantity. */
  long takeBestQuantity() {
    Node leaf = findBestLeaf();
    long quantity = leaf.getQuantity(leaf.count - 1);
    leaf.addQuantity(leaf.count - 1, -quantity);
    for (Node node = root; !node.leaf; node = node.children[node.count - 1]) {
      node.addQuantity(node.count - 1, -quantity);
    }
    selectLevel(leaf, leaf.count - 1);
    return quantity;
  }

  long getSelectedQuantity() {
    return selectedLeaf.getQuantity(selectedIndex);
  }

  /** Visits the levels at {@code maxRank} or lower. Returns false if {@code visitor} stopped. */
  boolean visitLevels(long maxRank, LevelVisitor visitor) {
    return root.visitLevels(maxRank, visitor);
  }

  /** Returns the queue word of the best level below {@code rank}, or {@link #EMPTY_QUEUE}. */
  long findQueueBelow(long rank) {
    return root.findQueueBelow(rank);
  }

  long getSelectedQueue() {
    return selectedLeaf.getQueue(selectedIndex);
  }

  void setSelectedQueue(long queue) {
    selectedLeaf.entries[selectedIndex * ENTRY_WORDS + QUEUE] = queue;
  }

  /** Removes the selected level, whose quantity must be zero. */
  void removeSelectedLevel() {
    long rank = selectedLeaf.getRank(selectedIndex);
    levelCount--;
    memory.addFarLevels(-1);
    if (root.leaf) {
      root.removeEntry(selectedIndex);
    } else {
      root.removeLevel(rank);
      while (!root.leaf && root.count == 1) {
        root = root.children[0];
      }
    }
    if (rank == bestRank) {
      Node leaf = findBestLeaf();
      bestRank = leaf.count == 0 ? NO_RANK : leaf.getRank(leaf.count - 1);
    }
  }

  /** Returns the total quantity of the levels at {@code minRank} or higher. */
  long sumQuantity(long minRank) {
    long sum = 0;
    Node node = root;
    while (true) {
      int index = node.findFloor(minRank - 1);
      sum += node.sumQuantity(index + 1);
      if (node.leaf || index < 0) {
        return sum;
      }
      node = node.children[index];
    }
  }

  private Node findBestLeaf() {
    Node node = root;
    while (!node.leaf) {
      node = node.children[node.count - 1];
    }
    return node;
  }

  @SuppressWarnings("ReferenceEquality")
  private void selectLevel(Node leaf, int index) {
    // The comparison avoids the garbage collector's write barrier in the common case.
    if (selectedLeaf != leaf) {
      selectedLeaf = leaf;
    }
    selectedIndex = index;
  }

  /** Entries in ascending rank. Only a root that is a leaf can be empty. */
  private static final class Node {
    private static final Node[] NO_CHILDREN = {};

    final boolean leaf;
    final long[] entries = new long[NODE_CAPACITY * ENTRY_WORDS];
    final Node[] children;
    int count;

    Node(boolean leaf) {
      this.leaf = leaf;
      this.children = leaf ? NO_CHILDREN : new Node[NODE_CAPACITY];
    }

    long getRank(int index) {
      return entries[index * ENTRY_WORDS + RANK];
    }

    long getQuantity(int index) {
      return entries[index * ENTRY_WORDS + QUANTITY];
    }

    long getQueue(int index) {
      return entries[index * ENTRY_WORDS + QUEUE];
    }

    void addQuantity(int index, long quantity) {
      entries[index * ENTRY_WORDS + QUANTITY] += quantity;
    }

    long sumQuantity(int firstIndex) {
      long sum = 0;
      for (int index = firstIndex; index < count; index++) {
        sum += getQuantity(index);
      }
      return sum;
    }

    /** Returns the last entry whose rank is at most {@code rank}, or -1. */
    int findFloor(long rank) {
      int index = count - 1;
      while (index >= SEARCH_STRIDE && getRank(index - SEARCH_STRIDE) > rank) {
        index -= SEARCH_STRIDE;
      }
      while (index >= 0 && getRank(index) > rank) {
        index--;
      }
      return index;
    }

    long findQueueBelow(long rank) {
      // A branch entry is only a lower bound, so its subtree may hold no level below the rank.
      for (int index = findFloor(rank - 1); index >= 0; index--) {
        long queue = leaf ? getQueue(index) : children[index].findQueueBelow(rank);
        if (queue != EMPTY_QUEUE) {
          return queue;
        }
      }
      return EMPTY_QUEUE;
    }

    /** Counts {@code quantity} toward the child that covers {@code rank}; returns it, not full. */
    Node addToSubtree(long rank, long quantity) {
      entries[RANK] = Math.min(entries[RANK], rank);
      int index = findFloor(rank);
      if (children[index].count == NODE_CAPACITY) {
        splitChild(index);
        index = findFloor(rank);
      }
      addQuantity(index, quantity);
      return children[index];
    }

    void insertEntry(int index, long rank, long quantity) {
      copyEntries(index, this, index + 1);
      count++;
      entries[index * ENTRY_WORDS + RANK] = rank;
      entries[index * ENTRY_WORDS + QUANTITY] = quantity;
      entries[index * ENTRY_WORDS + QUEUE] = EMPTY_QUEUE;
    }

    void insertChild(int index, Node child, long quantity) {
      insertEntry(index, child.getRank(0), quantity);
      children[index] = child;
    }

    boolean visitLevels(long maxRank, LevelVisitor visitor) {
      boolean continues = true;
      for (int index = findFloor(maxRank); continues && index >= 0; index--) {
        continues =
            leaf
                ? visitor.visitLevel(Math.abs(getRank(index)), getQuantity(index))
                : children[index].visitLevels(maxRank, visitor);
      }
      return continues;
    }

    void removeLevel(long rank) {
      int index = findFloor(rank);
      if (leaf) {
        removeEntry(index);
        return;
      }
      children[index].removeLevel(rank);
      if (children[index].count == 0) {
        removeEntry(index);
      } else if (children[index].count < NODE_CAPACITY / 2) {
        mergeIfSparse(index);
        mergeIfSparse(index - 1);
      }
    }

    private void splitChild(int index) {
      Node lower = children[index];
      Node upper = new Node(lower.leaf);
      lower.moveEntries(NODE_CAPACITY / 2, upper);
      long upperQuantity = upper.sumQuantity(0);
      addQuantity(index, -upperQuantity);
      insertChild(index + 1, upper, upperQuantity);
    }

    /** Merges only into a node at most half full, so that splits and merges cannot alternate. */
    private void mergeIfSparse(int index) {
      if (index >= 0
          && index + 1 < count
          && children[index].count + children[index + 1].count <= NODE_CAPACITY / 2) {
        children[index + 1].moveEntries(0, children[index]);
        addQuantity(index, getQuantity(index + 1));
        removeEntry(index + 1);
      }
    }

    private void removeEntry(int index) {
      copyEntries(index + 1, this, index);
      count--;
      if (!leaf) {
        Arrays.fill(children, count, NODE_CAPACITY, null);
      }
    }

    /** Moves the entries from {@code firstIndex} on to the end of {@code target}. */
    private void moveEntries(int firstIndex, Node target) {
      copyEntries(firstIndex, target, target.count);
      target.count += count - firstIndex;
      count = firstIndex;
    }

    private void copyEntries(int firstIndex, Node target, int targetIndex) {
      int entryCount = count - firstIndex;
      if (entryCount == 0) {
        return;
      }
      System.arraycopy(
          entries,
          firstIndex * ENTRY_WORDS,
          target.entries,
          targetIndex * ENTRY_WORDS,
          entryCount * ENTRY_WORDS);
      if (!leaf) {
        System.arraycopy(children, firstIndex, target.children, targetIndex, entryCount);
      }
    }
  }
}
