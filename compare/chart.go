package main

import (
	"errors"
	"fmt"
	"image/color"
	"path/filepath"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
)

var colors = map[string]color.Color{
	"Perch":   color.RGBA{0x00, 0x72, 0xb2, 0xff},
	"etcd":    color.RGBA{0x99, 0x99, 0x99, 0xff},
	"Valkey":  color.RGBA{0xd5, 0x5e, 0x00, 0xff},
	"Kvrocks": color.RGBA{0x00, 0x9e, 0x73, 0xff},
}

func (r *results) draw(dir string) error {
	var groups []string
	label := func(p peak) string { return fmt.Sprintf("cores %s\n%s", p.Cores, p.Reader) }
	for _, s := range r.Systems {
		for _, p := range s.Peaks {
			if !slices.Contains(groups, label(p)) {
				groups = append(groups, label(p))
			}
		}
	}
	return errors.Join(
		r.chart(filepath.Join(dir, "read-p99.svg"), "Linearizable reads: p99 in ms, by the client's region", r.Regions,
			func(s *result) []float64 { return s.ReadP99 }),
		r.chart(filepath.Join(dir, "write-p99.svg"), "Writes: p99 in ms, by the client's region", r.Regions,
			func(s *result) []float64 { return s.WriteP99 }),
		r.chart(filepath.Join(dir, "reads-per-cpu.svg"), "Thousands of reads per server CPU-second, while writes flow", groups,
			func(s *result) []float64 {
				values := make([]float64, len(groups))
				for _, p := range s.Peaks {
					values[slices.Index(groups, label(p))] = float64(p.PerCPUSecond) / 1000
				}
				return values
			}))
}

// chart draws a bar for each system in each group, unless nothing was measured.
func (r *results) chart(path, title string, groups []string, values func(*result) []float64) error {
	const width = 22
	p := plot.New()
	p.Title.Text, p.Legend.Top, p.Legend.Left = title, true, true
	for i := range r.Systems {
		s := &r.Systems[i]
		bars, err := plotter.NewBarChart(plotter.Values(values(s)), width)
		if errors.Is(err, plotter.ErrNoData) {
			return nil
		} else if err != nil {
			return err
		}
		bars.Color, bars.LineStyle.Width = colors[s.Name], 0
		bars.Offset = width * vg.Length(2*i+1-len(r.Systems)) / 2
		labels, err := labelBars(bars)
		if err != nil {
			return err
		}
		p.Add(bars, labels)
		p.Legend.Add(s.Name, bars)
	}
	p.NominalX(groups...)
	p.X.Min, p.X.Max = -0.5, float64(len(groups))-0.5
	p.Y.Max *= 1.2 // room for the legend
	return p.Save(8*vg.Inch, 3.5*vg.Inch, path)
}

func labelBars(bars *plotter.BarChart) (*plotter.Labels, error) {
	var points plotter.XYLabels
	for i, value := range bars.Values {
		var label string
		if value >= 10 {
			label = fmt.Sprintf("%.0f", value)
		} else if value > 0 {
			label = fmt.Sprintf("%.1f", value)
		}
		points.XYs, points.Labels = append(points.XYs, plotter.XY{X: float64(i), Y: value}), append(points.Labels, label)
	}
	labels, err := plotter.NewLabels(points)
	if err != nil {
		return nil, err
	}
	labels.Offset = vg.Point{X: bars.Offset, Y: 2}
	for i := range labels.TextStyle {
		labels.TextStyle[i].XAlign = text.XCenter
	}
	return labels, nil
}
