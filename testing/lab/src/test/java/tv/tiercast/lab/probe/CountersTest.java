package tv.tiercast.lab.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.checker.history.MachineLog;

class CountersTest {
    @TempDir
    Path proc;

    @Test
    void onlyTheCoresThatTheRunMayUseCount() throws IOException {
        write("self/status", "Name:\tjava\nCpus_allowed:\t00000000,00000006\nCpus_allowed_list:\t1-2\n");
        KernelCounters before = read("0 0 0 0 0 0 0 0", 7);
        MachineLog.Second second =
                read("60 20 20 40 10 10 20 20", 12).since(before, 2).build();

        assertThat(second)
                .isEqualTo(MachineLog.Second.newBuilder()
                        .setComputing(0.8f)
                        .setKernel(0.5f)
                        .setIdle(0.4f)
                        .setDiskWait(0.1f)
                        .setStolen(0.2f)
                        .setDroppedDatagrams(5)
                        .build());
    }

    @Test
    void threadsAreGroupedByTheirNamesAndAProcessMayBeGone() throws IOException {
        ThreadCounters counters = new ThreadCounters(proc);
        Map<String, Long> pids = Map.of("agent-3", 40L, "forwarder-3", 0L);
        thread(41, "lane-0", "1000000000 0 5");
        thread(42, "idle", "7 0 1");
        counters.read(pids, 1);
        thread(41, "lane-0", "2000000000 500000000 9");
        thread(43, "lane-1", "500000000 0 2");

        assertThat(counters.read(pids, 2))
                .containsOnly(Map.entry(
                        "agent/lane",
                        MachineLog.Threads.newBuilder()
                                .setRunning(0.75f)
                                .setWaiting(0.25f)
                                .build()));
    }

    private KernelCounters read(String eachCore, int dropped) throws IOException {
        write("stat", "cpu  9 9 9 9 9 9 9 9\ncpu0 " + eachCore + "\ncpu1 " + eachCore + "\ncpu2 " + eachCore + "\n");
        write("net/snmp", "Udp: InDatagrams RcvbufErrors\nUdp: 99 " + dropped + "\n");
        return new KernelCounters(proc);
    }

    private void thread(int id, String name, String times) throws IOException {
        write("40/task/" + id + "/comm", name + "\n");
        write("40/task/" + id + "/schedstat", times + "\n");
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(proc.resolve(name).getParent());
        Files.writeString(proc.resolve(name), text);
    }
}
