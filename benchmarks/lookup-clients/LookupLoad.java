import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.HdrHistogram.Histogram;

/**
 * Sends GET commands in an open loop, each in a write of its own, and times them from their scheduled start. It prints one JSON
 * line for each phase. Valkey gets Gangway's answers as its values, and then the same requests at the same times.
 *
 * <p>Arguments: GANGWAY_SERVERS VALKEY_SERVERS RATE WARM_UP_SECONDS PHASE_SECONDS THREAD_COUNT ANSWERS_FILE
 */
public final class LookupLoad {
    private static final int CONNECTIONS_PER_THREAD = 16;
    private static final int CLIENT_WARM_UP_SECONDS = 3;
    private static final int FLOOD_DEPTH = 1_000;
    private static final int FLOOD_MGET_KEYS = 100;

    public static void main(String[] arguments) throws Exception {
        String[] gangwayServers = arguments[0].split(",");
        String[] valkeyServers = arguments[1].split(",");
        int threadCount = Integer.parseInt(arguments[5]);
        double threadRate = Double.parseDouble(arguments[2]) / threadCount;
        int phaseSeconds = Integer.parseInt(arguments[4]);
        ExecutorService threads = Executors.newFixedThreadPool(threadCount);
        List<Schedule> warmUps = new ArrayList<>();
        List<Schedule> schedules = new ArrayList<>();
        for (int index = 0; index < threadCount; index++) {
            warmUps.add(new Schedule(threadRate, Integer.parseInt(arguments[3])));
            schedules.add(new Schedule(threadRate, phaseSeconds));
        }
        if (!arguments[1].isEmpty()) {
            // The next phase then times only the workers' cold code, and not this program's.
            runPhase("client-warm-up", threads, threadCount, index -> () -> {
                Schedule schedule = new Schedule(threadRate, CLIENT_WARM_UP_SECONDS);
                new Client(valkeyServers, index).storeAnswers(schedule);
                return new Client(valkeyServers, index).runSchedule(schedule);
            });
        }
        runPhase("first-lookups", threads, threadCount, index -> () -> new Client(gangwayServers, index).runSchedule(warmUps.get(index)));
        runPhase("gangway", threads, threadCount, index -> () -> new Client(gangwayServers, index).runSchedule(schedules.get(index)));
        try (PrintWriter answers = new PrintWriter(arguments[6], US_ASCII)) {
            schedules.forEach(schedule -> schedule.writeAnswers(answers));
        }
        if (!arguments[1].isEmpty()) {
            runPhase("valkey-load", threads, threadCount, index -> () -> new Client(valkeyServers, index).storeAnswers(schedules.get(index)));
            runPhase("valkey", threads, threadCount, index -> () -> new Client(valkeyServers, index).runSchedule(schedules.get(index)));
            runPhase("flood", threads, threadCount, index -> () -> new Client(gangwayServers, index).runFlood(schedules.get(index), phaseSeconds));
        }
        threads.shutdown();
    }

    private static void runPhase(String name, ExecutorService threads, int threadCount, IntFunction<Callable<Result>> tasks) throws Exception {
        System.gc();
        long startMs = System.currentTimeMillis();
        List<Future<Result>> results = new ArrayList<>();
        for (int index = 0; index < threadCount; index++) {
            results.add(threads.submit(tasks.apply(index)));
        }
        Result total = new Result();
        for (Future<Result> result : results) {
            total.latenciesUs.add(result.get().latenciesUs);
            total.keyCount += result.get().keyCount;
            total.errorCount += result.get().errorCount;
        }
        Histogram latencies = total.latenciesUs;
        System.out.printf(
                "{\"name\":\"%s\",\"start_ms\":%d,\"end_ms\":%d,\"answers\":%d,\"errors\":%d,\"p50_us\":%d,\"p99_us\":%d,\"p999_us\":%d,\"max_us\":%d}%n",
                name, startMs, System.currentTimeMillis(), total.keyCount, total.errorCount, latencies.getValueAtPercentile(50),
                latencies.getValueAtPercentile(99), latencies.getValueAtPercentile(99.9), latencies.getMaxValue());
    }

    private static final class Result {
        final Histogram latenciesUs = new Histogram(3);
        long keyCount;
        long errorCount;
    }

    /** One thread's Poisson arrivals, with the cards and merchants of the standard load. It allocates nothing while it runs. */
    private static final class Schedule {
        static final int ANSWER_BYTES = 112;

        final long[] timesNs;
        final byte[][] keys;
        final byte[][] commands;
        final byte[] answers;
        final byte[] answerLengths;

        Schedule(double rate, int seconds) {
            int count = (int) (rate * seconds);
            SplittableRandom random = new SplittableRandom();
            timesNs = new long[count];
            keys = new byte[count][];
            commands = new byte[count][];
            answers = new byte[count * ANSWER_BYTES];
            answerLengths = new byte[count];
            double timeNs = 0;
            for (int index = 0; index < count; index++) {
                timeNs += random.nextExponential() * 1e9 / rate;
                timesNs[index] = (long) timeNs;
                String key = random.nextBoolean()
                        ? "card-counts:" + drawRank(random, 40_000_000, 0.6)
                        : "merchant-counts:" + (random.nextInt(5) == 0 ? 0 : drawRank(random, 1_000_000, 0.9));
                keys[index] = key.getBytes(US_ASCII);
                commands[index] = encodeCommand(List.of("GET", key));
            }
        }

        static long drawRank(SplittableRandom random, long rankCount, double exponent) {
            double power = 1 - exponent;
            return Math.round(Math.pow(random.nextDouble(Math.pow(0.5, power), Math.pow(rankCount + 0.5, power)), 1 / power));
        }

        String getKey(int index) {
            return new String(keys[index], US_ASCII);
        }

        String getAnswer(int index) {
            return new String(answers, index * ANSWER_BYTES, answerLengths[index], US_ASCII);
        }

        void writeAnswers(PrintWriter output) {
            for (int index = 0; index < keys.length; index++) {
                if (answerLengths[index] > 0) {
                    output.println(getKey(index) + "\t" + getAnswer(index));
                }
            }
        }
    }

    private static byte[] encodeCommand(List<String> arguments) {
        StringBuilder text = new StringBuilder("*" + arguments.size() + "\r\n");
        arguments.forEach(argument -> text.append("$" + argument.length() + "\r\n" + argument + "\r\n"));
        return text.toString().getBytes(US_ASCII);
    }

    private static final class Connection {
        final SocketChannel channel;
        final ByteBuffer input = ByteBuffer.allocate(1 << 16);
        final ByteBuffer output = ByteBuffer.allocateDirect(1 << 22);
        long sentCount;

        /** The replies that have arrived, and the elements that the last array still lacks. */
        long replyCount;

        int missingElementCount;

        Connection(String server) throws IOException {
            int colonIndex = server.lastIndexOf(':');
            channel = SocketChannel.open(new InetSocketAddress(server.substring(0, colonIndex), Integer.parseInt(server.substring(colonIndex + 1))));
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
        }

        void flushOutput() throws IOException {
            if (output.position() > 0) {
                channel.write(output.flip());
                output.compact();
            }
        }
    }

    /** Request n uses connection n modulo their number. The thread spins, so that no timer adds to a latency. */
    private static final class Client {
        private final Connection[] connections = new Connection[CONNECTIONS_PER_THREAD];
        private final Selector selector = Selector.open();
        private final Result result = new Result();
        private Schedule timedSchedule;
        private long startNs;

        Client(String[] servers, int threadIndex) throws IOException {
            for (int index = 0; index < connections.length; index++) {
                connections[index] = new Connection(servers[(threadIndex * connections.length + index) % servers.length]);
                connections[index].channel.register(selector, SelectionKey.OP_READ, index);
            }
        }

        Result runSchedule(Schedule schedule) throws IOException {
            timedSchedule = schedule;
            startNs = System.nanoTime();
            for (int index = 0; index < schedule.commands.length; index++) {
                do {
                    pollReplies();
                } while (System.nanoTime() - startNs < schedule.timesNs[index]);
                sendCommand(index, schedule.commands[index]).flushOutput();
            }
            return finishRun();
        }

        Result storeAnswers(Schedule schedule) throws IOException {
            for (int index = 0; index < schedule.commands.length; index++) {
                sendCommand(index, encodeCommand(List.of("SET", schedule.getKey(index), schedule.getAnswer(index))));
                if (index % FLOOD_DEPTH == 0) {
                    flushOutputs();
                }
            }
            return finishRun();
        }

        /** Keeps every connection's pipeline full. */
        Result runFlood(Schedule schedule, int seconds) throws IOException {
            byte[][] commands = new byte[Math.min(1_000, schedule.keys.length / FLOOD_MGET_KEYS)][];
            Arrays.setAll(commands, index -> {
                List<String> arguments = new ArrayList<>(List.of("MGET"));
                for (int offset = 0; offset < FLOOD_MGET_KEYS; offset++) {
                    arguments.add(schedule.getKey(index * FLOOD_MGET_KEYS + offset));
                }
                return encodeCommand(arguments);
            });
            int commandCount = 0;
            for (long endNs = System.nanoTime() + seconds * 1_000_000_000L; System.nanoTime() < endNs; flushOutputs()) {
                for (int index = 0; index < connections.length; index++) {
                    while (connections[index].sentCount - connections[index].replyCount < FLOOD_DEPTH / 10) {
                        sendCommand(index, commands[commandCount++ % commands.length]);
                    }
                }
            }
            return finishRun();
        }

        private Connection sendCommand(int index, byte[] command) {
            Connection connection = connections[index % connections.length];
            connection.output.put(command);
            connection.sentCount++;
            return connection;
        }

        private void flushOutputs() throws IOException {
            for (Connection connection : connections) {
                connection.flushOutput();
            }
            pollReplies();
        }

        private Result finishRun() throws IOException {
            while (Arrays.stream(connections).anyMatch(connection -> connection.replyCount < connection.sentCount)) {
                flushOutputs();
            }
            for (Connection connection : connections) {
                connection.channel.close();
            }
            selector.close();
            return result;
        }

        private void pollReplies() throws IOException {
            selector.selectNow();
            for (SelectionKey key : selector.selectedKeys()) {
                int index = (Integer) key.attachment();
                ByteBuffer input = connections[index].input;
                if (connections[index].channel.read(input) < 0) {
                    throw new IOException("a server has closed its connection");
                }
                input.flip();
                while (readValue(index)) {}
                input.compact();
            }
            selector.selectedKeys().clear();
        }

        /** Returns false if the input has no complete value. */
        private boolean readValue(int connectionIndex) {
            Connection connection = connections[connectionIndex];
            byte[] bytes = connection.input.array();
            int start = connection.input.position();
            int end = start;
            int number = 0;
            for (; end < connection.input.limit() && bytes[end] != '\n'; end++) {
                number = Character.isDigit(bytes[end]) ? 10 * number + bytes[end] - '0' : number;
            }
            boolean hasContent = end > start + 1 && bytes[start] == '$' && bytes[start + 1] != '-';
            int next = end + 1 + (hasContent ? number + 2 : 0);
            if (next > connection.input.limit()) {
                return false;
            }
            connection.input.position(next);
            if (bytes[start] == '*') {
                connection.missingElementCount = number;
                return true;
            }
            result.keyCount += hasContent ? 1 : 0;
            result.errorCount += hasContent || bytes[start] == '+' ? 0 : 1;
            if (timedSchedule != null) {
                int index = (int) connection.replyCount * connections.length + connectionIndex;
                result.latenciesUs.recordValue((System.nanoTime() - startNs - timedSchedule.timesNs[index]) / 1_000);
                timedSchedule.answerLengths[index] = (byte) (hasContent ? number : 0);
                System.arraycopy(bytes, end + 1, timedSchedule.answers, index * Schedule.ANSWER_BYTES, timedSchedule.answerLengths[index]);
            }
            connection.missingElementCount = Math.max(0, connection.missingElementCount - 1);
            connection.replyCount += connection.missingElementCount == 0 ? 1 : 0;
            return true;
        }
    }
}
