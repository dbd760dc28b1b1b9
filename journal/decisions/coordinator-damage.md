# Damaged, empty and foreign coordinator directories

## Problem

Release 0.2.0 founded a new Raft group from the single most complete stored log. Three guesses in that step each lost commits on real processes:

| guess | counterexample |
|---|---|
| an entry with a sector of zeros is a torn write | one 4 KiB block zeroed in each log: the group continued from the longest prefix |
| an empty directory is an intact, short log | two empty directories and an old third one formed a group |
| the highest generation is the newest state | generations follow the clock, so the directory of a younger cluster replaced both intact ones |

## Damage or torn write

The bytes do not tell them apart. A power loss can leave a gap before valid entries, and a zeroed suffix looks like preallocated space.

1. **Wait whenever a valid entry follows a gap.** Reasoned about, not built. It misses the zeroed suffix, and needs the operator after some ordinary power losses.
2. **Ratis's commit index entries.** They are in the same blocks as the entries that they vouch for, and double the syncs (consensus-tuning.md).
3. **Chosen: a commit record in its own file.** One unsynced 24-byte write per applied entry, and one sync per second off the commit path. It is only ever too low, which is the safe
   direction for a power loss. The union of the logs must reach the highest record; what lies beyond a later gap is dropped.

The first idea for the union was "at each index, take the intact entry with the highest term". That is wrong: in `13.3` and `1222` (terms by index) it puts a deposed leader's entry
into the gap. `LogUnion` links an entry only through a replica that holds an entry of the same term at or after the predecessor.

## Identity

1. **The `clusterId` in the replicated metadata.** Reading it means replaying the log before the first status report, and a damaged snapshot hides it. A copy would also have the
   original's id until its first commit.
2. **Chosen: the identity belongs to the Raft group**, and is stored beside each log. Addresses change only when a group is founded, so it never changes within one.

A majority alone does not select the cluster, since two foreign directories would then replace an intact one. Logs that were stored at the configured addresses come first. Two
directories of another cluster that ran on the *same* addresses still win; the intact one is then moved to `foreign/`, not deleted, and the log nodes refuse the other cluster's id.

Changing the coordinators reuses the founding step, and so needs a restart of all of them. Ratis's online `setConfiguration` would avoid that stop, but the node files would disagree
meanwhile, and a full restart in that state would be a new case for the recovery rules.

## A damaged snapshot on the leader

Ratis sends the file unchecked, the follower rejects its digest, and this repeats until the next snapshot, up to 8,192 entries later. A new snapshot needs a new index, so the leader
keeps the newest payload in memory and rewrites the file.
