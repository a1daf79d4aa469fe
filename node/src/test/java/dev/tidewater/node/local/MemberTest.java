package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class MemberTest {
    @Test
    void neverSignalsAnotherProcessThatHasItsPid() throws Exception {
        Process stranger = new ProcessBuilder("cat").start();
        try {
            Member earlier =
                    new Member("w1", Member.WORKER, stranger.pid(), "long ago", Optional.empty(), Optional.empty());

            Stopper.stop(List.of(earlier));
            earlier.kill();

            stranger.getOutputStream().close();
            assertThat(stranger.waitFor()).as("its own exit code").isZero();
        } finally {
            stranger.destroyForcibly();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void countsAProcessThatNobodyReapsAsGone() throws Exception {
        Process parent = new ProcessBuilder("sh", "-c", "sleep 60 & echo $!; exec cat").start();
        try {
            long pid = Long.parseLong(parent.inputReader().readLine());
            await().until(() -> parent.info().command().orElse("").endsWith("cat"));
            Member member = new Member(
                    "w1", Member.WORKER, pid, StartTimes.of(pid).orElseThrow(), Optional.empty(), Optional.empty());
            assertThat(member.isAlive()).isTrue();

            member.kill();

            await().until(() -> !member.isAlive());
            assertThat(ProcessHandle.of(pid)).as("the zombie").isPresent();
        } finally {
            parent.destroyForcibly();
        }
    }
}
