package corpus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
)

const (
	modelPath  = "models/detector.bin"
	configPath = "config/robot.yaml"
)

var pythonFunctionStart = regexp.MustCompile(`(?m)^def .*:\n`)

// change turns one build into the next.
type change struct {
	name  string
	apply func(*generator, context.Context) error
}

var (
	changeCxx    = change{"edit-cxx", (*generator).editCxx}
	changeGo     = change{"edit-go", (*generator).editGo}
	changePython = change{"edit-python", (*generator).editPython}
	changeConfig = change{"edit-config", (*generator).editConfig}
	changeCode   = change{"edit-all-code", func(g *generator, ctx context.Context) error {
		return errors.Join(g.editCxx(ctx), g.editGo(ctx), g.editPython(ctx))
	}}
	changePackages = change{"upgrade-packages", (*generator).upgradePackages}
	changeTimes    = change{"rebuild-without-cache", (*generator).changeAllTimes}
	changePaths    = change{"rename-directory", (*generator).renameDirectory}
)

// changeCycle is the order of changes in a series. The seed determines what each one edits.
var changeCycle = []change{
	changeCode, changeCxx, changePython, changeGo, changePackages,
	changeConfig, changeCode, {"install-package", (*generator).installPackage}, changeCxx, {"fine-tune-model", (*generator).tuneModel},
	changeCode, changeTimes, changePython, changeGo, changePackages,
	changePaths, changeCxx, changeConfig, changeCode, changeCxx,
}

// variants are the tags that differ from the first build by one change.
var variants = map[string]change{
	"incompressible": {"add-incompressible-files", (*generator).addIncompressibleFiles},
	"one-file":       changeConfig,
	"retimed":        changeTimes,
	"renamed":        changePaths,
}

func (g *generator) editPython(context.Context) error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(g.image.files)), func(name string) bool {
		return !strings.HasSuffix(name, ".py") || !pythonFunctionStart.Match(g.image.files[name].content)
	})
	for range 3 {
		name := chooseOne(g.random, names)
		g.setFile(name, insertStatements(g.image.files[name].content, pythonFunctionStart, g.random, 2, "    print('waypoint %d reached', %d)\n"))
	}
	return nil
}

func (g *generator) editConfig(context.Context) error {
	g.setFile(configPath, fmt.Appendf(slices.Clone(g.image.files[configPath].content), "gain_%d: %.4f\n", g.random.IntN(1000), g.random.Float64()))
	return nil
}

// tuneModel adds small noise to the last eighth of the weights, which are synthetic.
func (g *generator) tuneModel(context.Context) error {
	weights := slices.Clone(g.image.files[modelPath].content)
	g.addNoise(weights[len(weights)/32*28:], 0.0002)
	g.setFile(modelPath, weights)
	return nil
}

func (g *generator) addNoise(weights []byte, deviation float64) {
	for weight := range slices.Chunk(weights, 4) {
		value := math.Float32frombits(binary.LittleEndian.Uint32(weight)) + float32(g.random.NormFloat64()*deviation)
		binary.LittleEndian.PutUint32(weight, math.Float32bits(value))
	}
}

func (g *generator) addIncompressibleFiles(context.Context) error {
	for index, percentage := range []int{60, 25, 10, 4, 1} {
		content := make([]byte, g.profile.incompressibleSize/100*percentage)
		for word := range slices.Chunk(content, 8) {
			binary.LittleEndian.PutUint64(word, g.random.Uint64())
		}
		g.setFile(fmt.Sprintf("maps/tile-%d.bin", index), content)
	}
	return nil
}

// upgradePackages moves half of the outdated packages to their newest version.
func (g *generator) upgradePackages(ctx context.Context) error {
	if len(g.outdatedPackages) == 0 {
		return g.installPackage(ctx)
	}
	count := (len(g.outdatedPackages) + 1) / 2
	upgrades, err := downloadPackages(ctx, g.options.CacheDirectory, g.outdatedPackages[:count]...)
	g.outdatedPackages = g.outdatedPackages[count:]
	for _, upgrade := range upgrades {
		g.image.basePackages[slices.IndexFunc(g.image.basePackages, func(installed debianPackage) bool { return installed.name == upgrade.name })] = upgrade
	}
	return err
}

func (g *generator) installPackage(ctx context.Context) error {
	packages, err := downloadPackages(ctx, g.options.CacheDirectory, chooseOne(g.random, installablePackages))
	g.image.addedPackages = append(g.image.addedPackages, packages...)
	return err
}

func (g *generator) changeAllTimes(context.Context) error {
	g.image.rebuildTime = g.buildTime
	return nil
}

func (g *generator) renameDirectory(context.Context) error {
	g.image.packageDirectory = fmt.Sprintf("./usr/lib/python3/packages-%d/", g.random.IntN(1000))
	return nil
}
