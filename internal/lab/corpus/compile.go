package corpus

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The C++ code is GoogleTest, from Debian's source package; the Go code is the Go distribution's commands.
var (
	cxxEditableSources = []string{"googletest/src/gtest.cc", "googletest/src/gtest-death-test.cc", "googlemock/src/gmock-spec-builders.cc"}
	cxxFunctionStart   = regexp.MustCompile(`(?m)^(void|bool|int|std::string) \w+::\w+\(.*\) (const )?\{\n`)
	goEditableSources  = []string{"flag/flag.go", "fmt/print.go", "bufio/bufio.go", "path/filepath/path.go"}
	goFunctionStart    = regexp.MustCompile(`(?m)^func .*\{\n`)
)

// insertStatements returns source with a generated statement at the start of count random functions.
func insertStatements(source []byte, functionStart *regexp.Regexp, random *rand.Rand, count int, format string) []byte {
	for range count {
		if matches := functionStart.FindAllIndex(source, -1); len(matches) > 0 {
			offset := chooseOne(random, matches)[1]
			source = slices.Concat(source[:offset], fmt.Appendf(nil, format, random.Uint32(), random.Uint32()), source[offset:])
		}
	}
	return source
}

func chooseOne[Value any](random *rand.Rand, values []Value) Value {
	return values[random.IntN(len(values))]
}

func (g *generator) editSourceFile(path string, functionStart *regexp.Regexp, format string) error {
	source, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, insertStatements(source, functionStart, g.random, 3+g.random.IntN(4), format), 0o644)
}

func (g *generator) getCxxSourceDirectory() string {
	return filepath.Join(g.buildDirectory, "usr/src/googletest")
}

// prepareSources copies the editable C++ and Go sources into the build directory.
func (g *generator) prepareSources(ctx context.Context) error {
	packages, err := downloadPackages(ctx, g.options.CacheDirectory, "googletest")
	if err != nil {
		return err
	}
	if _, err := runProgram(ctx, "", "dpkg-deb", "--extract", packages[0].path, g.buildDirectory); err != nil {
		return err
	}
	goRoot, err := runProgram(ctx, g.buildDirectory, "go", "env", "GOROOT")
	if err != nil {
		return err
	}
	replacements := map[string]string{}
	for _, name := range goEditableSources {
		original := filepath.Join(strings.TrimSpace(goRoot), "src", name)
		replacements[original] = filepath.Join(g.buildDirectory, filepath.Base(name))
		if _, err := runProgram(ctx, "", "install", "--mode=644", original, replacements[original]); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(g.buildDirectory, "overlay.json"), overlay, 0o644)
}

func (g *generator) editCxx(ctx context.Context) error {
	path := filepath.Join(g.getCxxSourceDirectory(), chooseOne(g.random, cxxEditableSources))
	if err := g.editSourceFile(path, cxxFunctionStart, "  if (const char* value = getenv(\"ROBOT_%d\")) fprintf(stderr, \"gain %d: %%s\\n\", std::string(value).c_str());\n"); err != nil {
		return err
	}
	return g.compileCxx(ctx)
}

func (g *generator) editGo(ctx context.Context) error {
	path := filepath.Join(g.buildDirectory, filepath.Base(chooseOne(g.random, goEditableSources)))
	if err := g.editSourceFile(path, goFunctionStart, "\tif value := recover(); value != nil {\n\t\tprintln(\"sensor %d failed\", %d)\n\t}\n"); err != nil {
		return err
	}
	return g.compileGo(ctx)
}

func (g *generator) compileCxx(ctx context.Context) error {
	return g.compilePrograms(ctx, g.getCxxSourceDirectory(), g.profile.cxxLibraryCount, func(index int, output string) (string, []string) {
		symbolFlag := "-s"
		if g.profile.hasDebugSymbols {
			symbolFlag = "-g"
		}
		return fmt.Sprintf("lib/libcontrol_%c.so", 'a'+index), []string{
			"g++", "-shared", "-fPIC", symbolFlag, []string{"-O2", "-O3", "-O1"}[index%3], fmt.Sprint("-finline-limit=", 40+30*index),
			"-ffile-prefix-map=" + g.buildDirectory + "=", "-Igoogletest", "-Igoogletest/include", "-Igooglemock", "-Igooglemock/include",
			"-o", output, "googletest/src/gtest-all.cc", "googlemock/src/gmock-all.cc",
		}
	})
}

func (g *generator) compileGo(ctx context.Context) error {
	return g.compilePrograms(ctx, g.buildDirectory, len(g.profile.goPrograms), func(index int, output string) (string, []string) {
		name := g.profile.goPrograms[index]
		return "bin/robot-" + name, []string{"go", "build", "-trimpath", "-pgo=off", "-overlay=overlay.json", "-o", output, "cmd/" + name}
	})
}

// compilePrograms runs count compilers and puts their outputs into the application layer.
func (g *generator) compilePrograms(ctx context.Context, directory string, count int, describe func(index int, output string) (name string, arguments []string)) error {
	names, contents := make([]string, count), make([][]byte, count)
	err := runInParallel(count, func(index int) (err error) {
		output := filepath.Join(g.buildDirectory, fmt.Sprint("output-", index))
		defer os.Remove(output)
		var arguments []string
		names[index], arguments = describe(index, output)
		if _, err = runProgram(ctx, directory, arguments...); err == nil {
			contents[index], err = os.ReadFile(output)
		}
		return err
	})
	for index, name := range names {
		g.setFile(name, contents[index])
	}
	return err
}
