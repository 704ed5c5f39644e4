package mutants

// These guards find damage that passes Pebble's own checksums, or that Pebble would not read in time.
func init() {
	table = append(table, []mutant{
		{"disk/pebble_reads_checked_pages", "store.TestNoReaderTakesABlockOfAnotherFile", unitTest, []patch{
			{"pagesum.File.readPages", `return f.Check(pages, offset)`, `return nil`},
		}},
		{"disk/catalog_reads_checked_pages", "store.TestACatalogReadsNoBlockOfAnotherFile", unitTest, []patch{
			{"pagesum.File.Check", `!s.allows(page, offset)`, `!s.allows(page, offset) && false`},
		}},
		{"disk/scrub_reads_the_manifests", "store.TestARunningNodeFindsADamagedManifest", unitTest, []patch{
			{"store.Store.scrubOnce", `s.must(s.manifests.verify(s.options.FS))`, ``},
		}},
	}...)
}
