// Package debuginfotest compiles programs with debug sections.
package debuginfotest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// Compile returns a program of functionCount functions, with a build ID, that prints "42". The last is compute0.
func Compile(t testing.TB, functionCount int, gccArguments ...string) []byte {
	var source strings.Builder
	source.WriteString("#include <stdio.h>\n")
	for index := functionCount - 1; index >= 0; index-- {
		fmt.Fprintf(&source, "struct state%[1]d { int field%[1]d; }; int compute%[1]d(struct state%[1]d *state) { return state->field%[1]d * %[1]d; }\n", index)
	}
	source.WriteString(`int main(void) { printf("%d", 42); }` + "\n")
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "program.c"), []byte(source.String()), 0o600))

	arguments := append([]string{"-g", "-Wl,--build-id", "-ffile-prefix-map=" + directory + "=.", "-o", "program", "program.c"}, gccArguments...)
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "gcc"), arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	program, err := os.ReadFile(filepath.Join(directory, "program"))
	require.NoError(t, err)
	return program
}

// RequireRunnable runs a result of Compile.
func RequireRunnable(t testing.TB, program []byte) {
	// A file that this process writes can be busy, while a concurrent fork holds its descriptor.
	command := exec.CommandContext(t.Context(), "sh", "-c", "cat >program && chmod +x program && ./program")
	command.Dir, command.Stdin = t.TempDir(), strings.NewReader(string(program))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "42", string(output))
}
