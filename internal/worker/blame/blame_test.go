package blame

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestOutputsNameFilesOrElseFolders(t *testing.T) {
	var cargoes []*pb.Cargo
	for serial, name := range []string{"lib/rope/a.go", "lib/rope/b_test.go", "lib/cache/a.go", "web/é.ts", "py/calc.py", "main.go"} {
		cargoes = append(cargoes, &pb.Cargo{Serial: uint64(serial), Mutations: []*pb.Mutation{
			{Op: pb.Mutation_PUT_FILE, Key: name}, {Op: pb.Mutation_EDIT_FILE, Key: "go.sum"}, {Op: pb.Mutation_DELETE_CONTEXT, Key: "key"},
		}})
	}
	for output, want := range map[string]string{
		"lib/rope/b_test.go:3:6: X redeclared\n\tlib/rope/a.go:9:6: other declaration\nFAIL\tm/lib/cache [build failed]": "[1 0] []",
		"--- FAIL: TestX (0.00s)\n    b_test.go:5: no\nFAIL\tm/lib/rope\t0.1s":                                           "[1] []",
		"    other_test.go:5: no\nFAIL\tm/lib/rope\t0.1s\nok  \tm/lib/cache\t0.1s":                                       "[] [0 1]",
		"panic: x\n\t/workspace/lib/cache/a.go:12 +0x1d\n\t/usr/local/go/src/sort/a.go:3":                                "[2] []",
		"./main.go:1:1: expected 'package'":                                                                              "[5] []",
		"    a.go:5: which one?":                                                                                         "[0 2] []",
		"go.sum:3: malformed":                                                                                            "[] [0 1 2 3 4 5]",
		"web/é.ts(1,14): error TS2322: no":                                                                               "[3] []",
		" FAIL  web/other.test.ts > adds":                                                                                "[] [3]",
		`  File "/workspace/py/calc.py", line 7, in add`:                                                                 "[4] []",
		"py/calc.py ..\nFAILED py/test_calc.py::test_add":                                                                "[] [4]",
		"compiling lib/rope/a.go\nmylib/rope/a.go:1: no\nFAIL key\nmake: *** [Makefile:3: test] Error 1":                 "[] []",
	} {
		if named, near := Of(output, cargoes); fmt.Sprint(named, near) != want {
			t.Errorf("%q names %v and is near %v, want %s", output, named, near, want)
		}
	}
}
