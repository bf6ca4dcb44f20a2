package noroom

import (
	"math"
	"os"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// These registers outlast a helper's call.
const (
	arguments = asm.R6 // the call's struct pt_regs
	result    = asm.R7
	number    = asm.R8 // the call's number, and then whatever a part of the program needs to keep
	kept      = asm.R9
)

// Places on the program's stack, after the assembler's own.
const (
	markAt  = -16
	inodeAt = -24
)

// assemble returns the program for the tracepoint sys_exit. Nearly all calls leave it within its first part.
func assemble(types *btf.Spec, marks *ebpf.Map) (asm.Instructions, error) {
	a := &assembler{types: types}
	a.chooseCalls()
	a.findMark("chosen", marks)
	a.judgeMapping()
	a.judgeWrite()
	a.at("refused", asm.Neg.Imm(result, 0), asm.LoadMem(asm.R1, asm.RFP, markAt, asm.DWord), asm.StoreMem(asm.R1, 0, result, asm.Word), asm.Ja.Label("end"))
	a.markStarved(marks)
	a.at("end", asm.Mov.Imm(asm.R0, 0), asm.Return())
	return a.code, a.err
}

// chooseCalls goes on with one of confine.MarkedCalls that had no room, with a write that may be short, or with a call
// that may have left a mapping without room.
func (a *assembler) chooseCalls() {
	a.add(asm.LoadMem(arguments, asm.R1, 0, asm.DWord), asm.LoadMem(result, asm.R1, 8, asm.DWord), asm.JSGE.Imm(result, 0, "numbered"))
	a.jumpIfAny(result, "numbered", -int32(unix.ENOSPC), -int32(unix.EDQUOT), -int32(unix.ENFILE))
	a.jumpIfAny(result, "starved", -int32(unix.ENOMEM), -int32(unix.EFAULT))
	a.add(asm.Ja.Label("end"))
	a.at("numbered", a.saved(number, "orig_ax"))
	a.jumpIfCall("chosen", confine.VectorWrites)
	a.jumpIfCall("plain", confine.PlainWrites)
	a.add(asm.JSGE.Imm(result, 0, "succeeded"))
	a.jumpIfCall("chosen", confine.MarkedCalls)
	a.add(asm.Ja.Label("end"))
	a.chooseMappingCalls()
	a.at("plain", a.saved(asm.R0, "dx"))
	a.add(asm.JEq.Reg(asm.R0, result, "end"))
}

// findMark goes on if the caller is watched.
func (a *assembler) findMark(label string, marks *ebpf.Map) {
	a.at(label, asm.FnGetCurrentTask.Call())
	a.follow("task_struct.nsproxy", "nsproxy.pid_ns_for_children", "pid_namespace.ns.inum")
	a.add(asm.LoadMapPtr(asm.R1, marks.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, readAt), asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, "end"), asm.StoreMem(asm.RFP, markAt, asm.R0, asm.DWord))
}

// probesMemory are the calls whose ENOMEM programs expect: they learn what is mapped, or how much they may have.
var probesMemory = []uint32{unix.SYS_MMAP, unix.SYS_MPROTECT, unix.SYS_MREMAP, unix.SYS_MINCORE, unix.SYS_MSYNC, unix.SYS_MADVISE, unix.SYS_SHMGET}

// fillsBuffer are the calls whose EFAULT no program expects. Others are given a bad address on purpose, as Rust gives statx.
var fillsBuffer = []uint32{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_GETDENTS64}

// markStarved notes an error that a call also gets if the kernel cannot charge it a page: for itself, or for the caller's buffer.
func (a *assembler) markStarved(marks *ebpf.Map) {
	a.at("starved", a.saved(number, "orig_ax"))
	a.jumpIfCall("unexpected", fillsBuffer)
	a.jumpIfAny(result, "end", -int32(unix.EFAULT))
	a.jumpIfCall("end", probesMemory)
	a.findMark("unexpected", marks)
	a.add(asm.StoreMem(asm.R0, mayBeStarvedAt, result, asm.Word))
}

// judgeWrite leaves out the writes that lack of room does not explain.
func (a *assembler) judgeWrite() {
	// A pipe may take less than it is given, /dev/full takes nothing, and the mount reports its own refusals.
	a.at("write", a.saved(asm.R0, "di"))
	a.findFile()
	a.follow("file.f_inode")
	a.add(asm.StoreMem(asm.RFP, inodeAt, asm.R0, asm.DWord))
	a.follow("inode.i_mode")
	a.add(asm.And.Imm(asm.R0, unix.S_IFMT), asm.JNE.Imm(asm.R0, unix.S_IFREG, "end"), asm.LoadMem(asm.R0, asm.RFP, inodeAt, asm.DWord))
	a.follow("inode.i_sb", "super_block.s_magic")
	a.add(asm.JEq.Imm(asm.R0, unix.FUSE_SUPER_MAGIC, "end"), asm.JSLT.Imm(result, 0, "refused"))
	a.jumpIfCall("short", confine.PlainWrites)
	a.addUpVector()

	// A write also ends early at the most that one call takes, if its thread is killed, and at a program's own limit on files.
	a.at("short", asm.JEq.Imm(result, int32(math.MaxInt32&^(os.Getpagesize()-1)), "end"), asm.FnGetCurrentTask.Call())
	a.follow("task_struct.pending.signal")
	a.add(asm.JSet.Imm(asm.R0, 1<<(unix.SIGKILL-1), "end"), asm.FnGetCurrentTask.Call())
	a.follow("task_struct.signal")
	const rlimitBytes = 16
	limits, _ := a.field("signal_struct.rlim")
	a.read(limits+unix.RLIMIT_FSIZE*rlimitBytes, 8)
	a.add(asm.Mov.Reg(kept, asm.R0), asm.LoadMem(asm.R0, asm.RFP, inodeAt, asm.DWord))
	a.follow("inode.i_size")
	a.add(asm.JGE.Reg(asm.R0, kept, "end"), asm.Mov.Imm(result, -int32(unix.ENOSPC)))
}

// findFile replaces the descriptor in R0 with its struct file.
func (a *assembler) findFile() {
	a.add(asm.Mov.Reg32(kept, asm.R0), asm.LSh.Imm(kept, 3), asm.FnGetCurrentTask.Call())
	a.follow("task_struct.files", "files_struct.fdt", "fdtable.fd")
	a.add(asm.Add.Reg(asm.R0, kept))
	a.read(0, 8)
}

// addUpVector goes on if the lengths of a vector's pieces come to more than was written. The call has just read them.
func (a *assembler) addUpVector() {
	const pieceBytes, lengthAt = 16, 8
	const vector, total = number, kept
	a.add(a.saved(vector, "si"), asm.Mov.Imm(total, 0))
	for piece := range int32(confine.MostMarkedPieces) {
		a.add(a.saved(asm.R0, "dx"), asm.JLE.Imm32(asm.R0, piece, "added"), asm.Mov.Reg(asm.R0, vector))
		a.copy(asm.FnProbeReadUser, piece*pieceBytes+lengthAt, 8)
		a.add(asm.Add.Reg(total, asm.R0))
	}
	a.at("added", asm.JGE.Reg(result, total, "end"))
}

// saved loads one of the registers that the call was made with. These names are x86-64's.
func (a *assembler) saved(into asm.Register, name string) asm.Instruction {
	offset, _ := a.field("pt_regs." + name)
	return asm.LoadMem(into, arguments, int16(offset), asm.DWord)
}
