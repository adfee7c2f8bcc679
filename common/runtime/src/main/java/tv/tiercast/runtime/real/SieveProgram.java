package tv.tiercast.runtime.real;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.runtime.DatagramSieve;

/** Turns a sieve into classic BPF, with which Linux chooses between two sockets of one port. It needs no privilege. */
final class SieveProgram {
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_REUSEPORT_CBPF = 51;

    private static final int LOAD_LENGTH = 0x80;
    private static final int LOAD_BYTE = 0x30;
    private static final int LOAD_BYTE_AT_X = 0x50;
    private static final int ADD = 0x04;
    private static final int AND = 0x54;
    private static final int COPY_TO_X = 0x07;
    private static final int JUMP = 0x05;
    private static final int SKIP_IF_EQUAL = 0x15;
    private static final int SKIP_IF_AT_LEAST = 0x35;
    private static final int RETURN = 0x06;

    private record Instruction(int code, int operand) {}

    private SieveProgram() {}

    /** From now on, what may wait goes to the socket that was bound second. */
    static void attach(DatagramSieve sieve, Socket socket) throws IOException {
        List<Instruction> program = compile(sieve);
        ByteBuffer code = struct(program.size() * Long.BYTES);
        for (Instruction step : program) {
            boolean skips = step.code == SKIP_IF_EQUAL || step.code == SKIP_IF_AT_LEAST;
            code.putShort((short) step.code)
                    .put((byte) (skips ? 1 : 0))
                    .put((byte) 0)
                    .putInt(step.operand);
        }
        try {
            socket.setRawOpt(
                    SOL_SOCKET,
                    SO_ATTACH_REUSEPORT_CBPF,
                    struct(2 * Long.BYTES)
                            .putShort(0, (short) program.size())
                            .putLong(Long.BYTES, KernelBatch.addressOf(code)));
        } finally {
            Reference.reachabilityFence(code);
        }
    }

    /** A load from past the datagram's end makes the program return 0. */
    private static List<Instruction> compile(DatagramSieve sieve) {
        DatagramSieve then = sieve.then();
        DatagramSieve otherwise = sieve.otherwise();
        if (then == null || otherwise == null) {
            return List.of(new Instruction(RETURN, sieve.value()));
        }
        List<Instruction> program = new ArrayList<>(load(sieve.offset()));
        List<Instruction> ifEqual = compile(then);
        program.add(new Instruction(AND, sieve.mask()));
        program.add(new Instruction(SKIP_IF_EQUAL, sieve.value()));
        program.add(new Instruction(JUMP, ifEqual.size()));
        program.addAll(ifEqual);
        program.addAll(compile(otherwise));
        return program;
    }

    private static List<Instruction> load(int offset) {
        return offset >= 0
                ? List.of(new Instruction(LOAD_BYTE, offset))
                : List.of(
                        new Instruction(LOAD_LENGTH, 0),
                        new Instruction(SKIP_IF_AT_LEAST, -offset),
                        new Instruction(RETURN, 0),
                        new Instruction(ADD, offset),
                        new Instruction(COPY_TO_X, 0),
                        new Instruction(LOAD_BYTE_AT_X, 0));
    }

    private static ByteBuffer struct(int bytes) {
        return ByteBuffer.allocateDirect(bytes).order(ByteOrder.nativeOrder());
    }
}
