package sim

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A simulation would hang at a wait of Go's own, and would not replay after a goroutine or a look at the clock.
func TestSimulatedPackagesUseTheirRuntime(t *testing.T) {
	native := regexp.MustCompile(
		`^(time\.(Now|Since|Sleep|After|AfterFunc|NewTimer|NewTicker)|context\.(WithTimeout|AfterFunc)|(sleep|errgroup|rand)\.\w+)$`)
	isDefault := func(clause ast.Stmt) bool { return clause.(*ast.CommClause).Comm == nil }
	positions := token.NewFileSet()
	check := func(node ast.Node) bool {
		bypasses := false
		switch node := node.(type) {
		case *ast.GoStmt:
			bypasses = true
		case *ast.SelectStmt:
			bypasses = !slices.ContainsFunc(node.Body.List, isDefault)
		case *ast.SelectorExpr:
			bypasses = native.MatchString(types.ExprString(node))
		}
		if bypasses {
			t.Errorf("%s: use tasks.Runtime here, since the simulation runs it", positions.Position(node.Pos()))
		}
		return true
	}
	for _, dir := range []string{"cluster/storeclient", "cluster/searchclient", "gateway/queue"} {
		paths, _ := filepath.Glob("../../" + dir + "/*.go")
		if len(paths) == 0 {
			t.Errorf("%s has moved", dir)
		}
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			file, err := parser.ParseFile(positions, path, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			ast.Inspect(file, check)
		}
	}
}
