package noroom

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
)

// readAt is where on the program's stack the last value that was read lies.
const readAt = -8

// An assembler writes a program that finds the running kernel's fields where its BTF says they are.
type assembler struct {
	types *btf.Spec
	code  asm.Instructions
	// err is the first field that this kernel lacks.
	err error
}

func (a *assembler) add(code ...asm.Instruction) { a.code = append(a.code, code...) }

// at adds code that jumps can lead to.
func (a *assembler) at(label string, first asm.Instruction, rest ...asm.Instruction) {
	a.add(first.WithSymbol(label))
	a.add(rest...)
}

func (a *assembler) jumpIfAny(register asm.Register, label string, values ...int32) {
	for _, value := range values {
		a.add(asm.JEq.Imm32(register, value, label))
	}
}

func (a *assembler) jumpIfCall(label string, calls []uint32) {
	for _, call := range calls {
		a.jumpIfAny(number, label, int32(call))
	}
}

// follow replaces the address in R0 with the first word of each field in turn.
func (a *assembler) follow(fields ...string) {
	for _, path := range fields {
		offset, size := a.field(path)
		a.read(offset, min(size, 8))
	}
}

// read replaces the kernel's address in R0 with what lies some way past it.
func (a *assembler) read(offset, size int32) { a.copy(asm.FnProbeReadKernel, offset, size) }

func (a *assembler) copy(helper asm.BuiltinFunc, offset, size int32) {
	a.add(asm.Mov.Reg(asm.R3, asm.R0), asm.Add.Imm(asm.R3, offset), asm.Mov.Imm(asm.R2, 0), asm.StoreMem(asm.RFP, readAt, asm.R2, asm.DWord),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, readAt), asm.Mov.Imm(asm.R2, size), helper.Call(),
		asm.LoadMem(asm.R0, asm.RFP, readAt, asm.DWord))
}

// field returns the offset and size of a field, given a structure's name and its own, such as task_struct.pending.signal.
func (a *assembler) field(path string) (offset, size int32) {
	names := strings.Split(path, ".")
	var outer *btf.Struct
	if err := a.types.TypeByName(names[0], &outer); err != nil {
		a.err = cmp.Or(a.err, err)
		return 0, 0
	}
	var found btf.Type = outer
	for _, name := range names[1:] {
		var within btf.Bits
		if found, within = member(found, name); found == nil {
			a.err = cmp.Or(a.err, fmt.Errorf("this kernel has no %s", path))
			return 0, 0
		}
		offset += int32(within.Bytes())
	}
	bytes, err := btf.Sizeof(found)
	a.err = cmp.Or(a.err, err)
	return offset, int32(bytes)
}

// member looks inside members that have no name too. It returns nil if it finds none.
func member(outer btf.Type, name string) (btf.Type, btf.Bits) {
	var members []btf.Member
	switch outer := btf.UnderlyingType(outer).(type) {
	case *btf.Struct:
		members = outer.Members
	case *btf.Union:
		members = outer.Members
	}
	for _, m := range members {
		if m.Name == name {
			return m.Type, m.Offset
		} else if m.Name != "" {
			continue
		}
		if found, within := member(m.Type, name); found != nil {
			return found, m.Offset + within
		}
	}
	return nil, 0
}
