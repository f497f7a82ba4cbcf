import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.legacy.SinkFunction;
import org.apache.flink.streaming.api.functions.source.legacy.SourceFunction;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;

/**
 * A keyed sum in tumbling windows, or a join of two, on tuples held in memory.
 *
 * <p>Usage: FlinkJob THRESHOLD REPEATS FILE [FILE]. A file holds big-endian 64-bit triples of
 * window, key and value, in window order. Each run prints its CPU seconds, then its rows.
 */
public final class FlinkJob {
  private static final long WINDOW_MS = 3_000;
  private static final TypeInformation<Tuple2<Long, Long>> PAIR =
      Types.TUPLE(Types.LONG, Types.LONG);

  // The job runs in this process, so its source and sink can share these with main().
  private static final List<long[]> inputs = new ArrayList<>();
  private static final List<String> rows = new ArrayList<>();

  private record Replay(int input, boolean empty) implements SourceFunction<Tuple2<Long, Long>> {
    @Override
    public void run(SourceContext<Tuple2<Long, Long>> context) {
      long[] triples = empty ? new long[0] : inputs.get(input);
      // A new tuple each time, since the window's state keeps the first of each key.
      for (int i = 0; i < triples.length; i += 3) {
        long start = triples[i] * WINDOW_MS;
        if (i > 0 && triples[i] != triples[i - 3]) context.emitWatermark(new Watermark(start - 1));
        context.collectWithTimestamp(Tuple2.of(triples[i + 1], triples[i + 2]), start);
      }
    }

    @Override
    public void cancel() {}
  }

  private static final class Collect implements SinkFunction<Tuple2<Long, Long>> {
    @Override
    public void invoke(Tuple2<Long, Long> row, Context context) {
      rows.add("[" + context.timestamp() / WINDOW_MS + "," + row.f0 + "," + row.f1 + "]");
    }
  }

  private static TumblingEventTimeWindows windows() {
    return TumblingEventTimeWindows.of(Duration.ofMillis(WINDOW_MS));
  }

  private static DataStream<Tuple2<Long, Long>> sums(
      StreamExecutionEnvironment environment, Replay source) {
    // With one partition there is nothing to shuffle, so the sum can be chained to its source.
    return DataStreamUtils.reinterpretAsKeyedStream(
            environment.addSource(source, PAIR), tuple -> tuple.f0, Types.LONG)
        .window(windows())
        .reduce(
            (sum, tuple) -> {
              sum.f1 += tuple.f1;
              return sum;
            });
  }

  private static double cpuSeconds(long threshold, boolean empty) throws Exception {
    Configuration settings = new Configuration();
    settings.setString("rest.bind-address", "127.0.0.1");
    settings.setString("jobmanager.bind-host", "127.0.0.1");
    settings.setString("taskmanager.bind-host", "127.0.0.1");
    settings.setString("pipeline.object-reuse", "true");
    var environment = StreamExecutionEnvironment.createLocalEnvironment(1, settings);

    DataStream<Tuple2<Long, Long>> result = sums(environment, new Replay(0, empty));
    if (inputs.size() == 2) {
      result =
          result
              .join(sums(environment, new Replay(1, empty)))
              .where(left -> left.f0, Types.LONG)
              .equalTo(right -> right.f0, Types.LONG)
              .window(windows())
              .apply((left, right) -> Tuple2.of(left.f0, left.f1 + right.f1), PAIR);
    }
    result.filter(row -> row.f1 > threshold).addSink(new Collect());

    rows.clear();
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long start = system.getProcessCpuTime();
    environment.execute();
    return (system.getProcessCpuTime() - start) / 1e9;
  }

  public static void main(String[] arguments) throws Exception {
    long threshold = Long.parseLong(arguments[0]);
    for (int i = 2; i < arguments.length; i++) {
      var file = ByteBuffer.wrap(Files.readAllBytes(Path.of(arguments[i]))).asLongBuffer();
      long[] triples = new long[file.remaining()];
      file.get(triples);
      inputs.add(triples);
    }
    for (int run = 0; run < Integer.parseInt(arguments[1]); run++) {
      double overhead = cpuSeconds(threshold, true);
      double seconds = cpuSeconds(threshold, false);
      System.out.printf("[%s,%s,%s]%n", seconds, overhead, rows);
    }
  }
}
