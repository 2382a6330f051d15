//go:build ignore

// Counts prints the figures of journal/less-code.md for the Go files named on standard input.
// With -v it also lists each condition that err shares.
package main

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

type shape struct{ fields, mutexes, methods int }

func main() {
	verbose := flag.Bool("v", false, "list the conditions")
	flag.Parse()
	set := token.NewFileSet()
	shapes := map[string]shape{}
	var files, functions []int
	shared := 0
	for names := bufio.NewScanner(os.Stdin); names.Scan(); {
		text, _ := os.ReadFile(names.Text())
		file, err := parser.ParseFile(set, names.Text(), text, 0)
		if err != nil {
			log.Fatal(err)
		}
		files = append(files, bytes.Count(text, []byte("\n")))
		dir := filepath.Dir(names.Text()) + "."
		for node := range ast.Preorder(file) {
			switch n := node.(type) {
			case *ast.FuncDecl:
				functions = append(functions, set.Position(n.End()).Line-set.Position(n.Pos()).Line+1)
				if n.Recv != nil {
					name := dir + strings.TrimPrefix(types.ExprString(n.Recv.List[0].Type), "*")
					s := shapes[name]
					s.methods++
					shapes[name] = s
				}
			case *ast.TypeSpec:
				if t, ok := n.Type.(*ast.StructType); ok {
					s := shapes[dir+n.Name.Name]
					s.fields = t.Fields.NumFields()
					for _, f := range t.Fields.List {
						if strings.HasSuffix(types.ExprString(f.Type), "Mutex") {
							s.mutexes++
						}
					}
					shapes[dir+n.Name.Name] = s
				}
			case *ast.IfStmt:
				if sharesErr(n.Cond) {
					shared++
					if *verbose {
						fmt.Println(set.Position(n.Pos()), types.ExprString(n.Cond))
					}
				}
			}
		}
	}
	lines := 0
	for _, n := range files {
		lines += n
	}
	slices.Sort(functions)
	short, _ := slices.BinarySearch(functions, 61)
	fmt.Printf("%d lines in %d files, the longest of %d\n", lines, len(files), slices.Max(files))
	fmt.Printf("%d functions, median %d lines, %d over 60\n", len(functions), functions[len(functions)/2], len(functions)-short)
	fmt.Printf("err shares %d conditions, %.1f in 1,000 lines\n", shared, 1000*float64(shared)/float64(lines))
	for _, name := range slices.SortedFunc(maps.Keys(shapes), func(a, b string) int { return shapes[b].methods - shapes[a].methods })[:10] {
		fmt.Printf("%s %+v\n", name, shapes[name])
	}
}

func sharesErr(condition ast.Expr) bool {
	if b, ok := condition.(*ast.BinaryExpr); !ok || (b.Op != token.LAND && b.Op != token.LOR) {
		return false
	}
	text := types.ExprString(condition)
	return strings.Contains(text, "err == nil") || strings.Contains(text, "err != nil")
}
