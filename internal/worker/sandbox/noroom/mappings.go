package noroom

import (
	"fmt"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// A tracer must know when a mapping may come to lack room. Two kinds of call can bring that about, and are too common to
// stop each time: an open that empties a file, and an mprotect that allows writes. The program picks out the few that matter.

// Alert is sent to the thread that has made such a call, with the code SI_KERNEL. No thread can block it, so the tracer
// gets it before the call returns, and must not pass it on.
const Alert = unix.SIGSTOP

const (
	// Calls of x86-64 that other architectures lack.
	sysOpen, sysCreat = 2, 85
	// writableFile is the kernel's FMODE_WRITE.
	writableFile = 2
)

// chooseMappingCalls is for calls that have succeeded. The flags of openat2 are not in a register.
func (a *assembler) chooseMappingCalls() {
	a.at("succeeded", asm.JEq.Imm32(number, sysCreat, "chosen"), asm.JEq.Imm32(number, unix.SYS_OPENAT2, "chosen"))
	for _, c := range []struct {
		number, flag int32
		register     string
	}{
		{unix.SYS_OPENAT, unix.O_TRUNC, "dx"}, {sysOpen, unix.O_TRUNC, "si"},
		{unix.SYS_MPROTECT, unix.PROT_WRITE, "dx"}, {unix.SYS_PKEY_MPROTECT, unix.PROT_WRITE, "dx"}, {unix.SYS_MMAP, unix.MAP_SHARED, "r10"},
	} {
		next := fmt.Sprint("after call ", c.number)
		a.add(asm.JNE.Imm32(number, c.number, next), a.saved(asm.R0, c.register), asm.JSet.Imm(asm.R0, c.flag, "chosen"))
		a.at(next, asm.Mov.Imm(asm.R0, 0)) // a label needs an instruction
	}
	a.add(asm.Ja.Label("end"))
}

// judgeMapping passes the other chosen calls on to their own parts.
func (a *assembler) judgeMapping() {
	a.jumpIfCall("write", confine.PlainWrites)
	a.jumpIfCall("write", confine.VectorWrites)
	a.add(asm.JSLT.Imm(result, 0, "refused"))
	a.jumpIfCall("mapped", []uint32{unix.SYS_MMAP})
	a.jumpIfCall("protected", []uint32{unix.SYS_MPROTECT, unix.SYS_PKEY_MPROTECT})

	a.add(asm.Mov.Reg(asm.R0, result))
	a.findFile()
	a.follow("file.f_mapping", "address_space.i_mmap_writable")
	a.add(asm.JSGT.Imm32(asm.R0, 0, "alert"), asm.Ja.Label("end"))

	a.at("mapped", a.saved(asm.R0, "dx"), asm.JSet.Imm(asm.R0, unix.PROT_WRITE, "end"), a.saved(asm.R0, "r8"))
	a.findFile()
	a.follow("file.f_mode")
	a.add(asm.And.Imm(asm.R0, writableFile), asm.JEq.Imm(asm.R0, 0, "end"),
		asm.LoadMem(asm.R1, asm.RFP, markAt, asm.DWord), asm.StoreMem(asm.R1, mayUnprotectAt, asm.R0, asm.Word), asm.Ja.Label("end"))

	a.at("protected", asm.LoadMem(asm.R1, asm.RFP, markAt, asm.DWord), asm.LoadMem(asm.R0, asm.R1, mayUnprotectAt, asm.Word), asm.JEq.Imm(asm.R0, 0, "end"))
	a.at("alert", asm.Mov.Imm(asm.R1, int32(Alert)), asm.FnSendSignalThread.Call(), asm.Ja.Label("end"))
}
