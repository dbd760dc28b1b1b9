package dev.gangway.log.service;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.memory.NodeBudgets;
import dev.gangway.log.memory.ResponseBudget;
import dev.gangway.log.replication.Leader;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Connection;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the reads of one worker's connection within the node's budgets. */
final class WorkerReads {
    /** The largest size of a response's batches and events, unless it has only one batch. */
    static final int MAX_RESPONSE_BYTES = 16 << 20;

    private final ResponseBudget.Account inputAccount;
    private final ResponseBudget.Account changelogAccount;
    private final ByteBudget.Account requestAccount;

    private boolean closed;

    /** The receiver owns {@code payloads}. */
    private record Answer(LogResponse response, List<ByteBuf> payloads) {}

    WorkerReads(NodeBudgets budgets, Connection connection) {
        Runnable closeAction = () -> {
            connection.close();
            close();
        };
        inputAccount = budgets.getInput().openAccount(connection::getPendingBytes, closeAction);
        changelogAccount = budgets.getChangelogs().openAccount(connection::getPendingBytes, closeAction);
        requestAccount = budgets.getRequests().openAccount();
    }

    /** Waiting reads end without reading. */
    void close() {
        closed = true;
        inputAccount.updateUnsentBytes();
        changelogAccount.updateUnsentBytes();
    }

    /**
     * Runs {@code body} once up to {@code maxBytes} are reserved. It must finish the read, or have a {@link Read#resize}
     * refused. The end of the leader's term finishes the read too.
     *
     * @param requestBytes the memory of the request itself
     */
    void submitRead(
            Leader leader,
            boolean changelog,
            int requestBytes,
            int maxBytes,
            Responder responder,
            Consumer<Read> body) {
        ByteBudget.Reservation requestReservation = requestAccount.tryReserveBytes(requestBytes);
        if (requestReservation == null) {
            responder.sendRetry("too many requests wait on this node");
        } else {
            new Read(leader, changelog ? changelogAccount : inputAccount, requestReservation, responder, body)
                    .reserveBytes(Math.min(maxBytes, MAX_RESPONSE_BYTES));
        }
    }

    /** One read, from its arrival to its response. */
    final class Read {
        private final ResponseBudget.Account account;
        private final ByteBudget.Reservation requestReservation;
        private final Responder responder;
        private final Consumer<Read> body;
        private final Consumer<@Nullable Answer> finishOnce;

        private ByteBudget.@Nullable Reservation reservation;

        private Read(
                Leader leader,
                ResponseBudget.Account account,
                ByteBudget.Reservation requestReservation,
                Responder responder,
                Consumer<Read> body) {
            this.account = account;
            this.requestReservation = requestReservation;
            this.responder = responder;
            this.body = body;
            finishOnce = leader.getClientReads()
                    .<Answer>trackRead(this::sendAnswer, answer -> answer.payloads.forEach(ByteBuf::release));
        }

        private void reserveBytes(int maxBytes) {
            reservation = account.reserveBytes(0, maxBytes, granted -> {
                reservation = granted;
                runBody();
            });
        }

        private void runBody() {
            if (closed) {
                fail();
            } else {
                body.accept(this);
            }
        }

        int getReservedBytes() {
            return Objects.requireNonNull(reservation).getBytes();
        }

        /** Precedes the allocation of {@code byteCount}. After false, the body runs again once that much is reserved. */
        boolean resize(int byteCount) {
            return account.resizeReservation(Objects.requireNonNull(reservation), byteCount, this::runBody);
        }

        /** Takes ownership of {@code payloads}. */
        void finish(LogResponse response, List<ByteBuf> payloads) {
            finishOnce.accept(new Answer(response, payloads));
        }

        void finishOutOfRange(String detail) {
            finish(new LogResponse.Failure(responder.requestId(), LogResponse.Code.OUT_OF_RANGE, detail), List.of());
        }

        /** The worker retries. */
        void fail() {
            finishOnce.accept(null);
        }

        private void sendAnswer(@Nullable Answer answer) {
            if (answer == null) {
                responder.sendRetry("this node cannot read the shard now");
            } else {
                responder.sendResponse(answer.response, answer.payloads);
            }
            account.updateUnsentBytes();
            Objects.requireNonNull(reservation).release();
            requestReservation.release();
        }
    }
}
