package dev.gangway.coordinator.metadata;

import java.util.List;

/**
 * Changes that apply together or not at all: one entry of the consensus log, or several {@link CommandFragments}.
 *
 * @param id random
 * @param previousId the command applies only directly after the command with this id, which is the state that the
 *     leader decided on. So a delayed command of a former leader cannot undo a later decision
 */
record Command(long id, long previousId, List<Change> changes) {}
