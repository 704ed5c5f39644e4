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
		{"disk/checksums_are_synced", "store.TestAPowerCutTakesNoFilesChecksums", unitTest, []patch{
			{"pagesum.FS.writeCompanion", `&& isDurable`, `&& isDurable && false`},
		}},
		{"disk/so_are_an_ingested_files", "store.TestAPowerCutTakesNoFilesChecksums", unitTest, []patch{
			{"pagesum.FS.Link", `f.PathDir(old) == f.PathDir(path)`, `false`},
		}},
		{"disk/earlier_findings_are_noted", "store.TestFindingsOfAnEarlierReleaseAreMissedToo", unitTest, []patch{
			{"store.Store.load", `, s.noteEarlierFindings()`, ``},
		}},
		{"disk/a_keeper_counts_for_one_voter", "store.TestANodeThatChangesItsReplicaDuringAnAuditCountsOnce", unitTest, []patch{
			{"store.Store.AddSums", ` || !slices.Contains(old.keepers, from)`, ``},
		}},
		{"disk/even_once_it_is_promoted", "store.TestANodeThatChangesItsReplicaDuringAnAuditCountsOnce", unitTest, []patch{
			{"store.Store.newAudit", `a.copied = slices.Clone(a.known)`, ``},
		}},
		{"disk/scrub_reads_the_manifests", "store.TestARunningNodeFindsADamagedManifest", unitTest, []patch{
			{"store.Store.scrubOnce", `s.must(s.manifests.verify(s.options.FS))`, ``},
		}},
	}...)
}
