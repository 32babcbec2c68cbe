use crate::fixture::Fixture;

#[test]
fn html_report_is_self_contained_and_shows_markup_as_text() {
    let fixture = Fixture::from_text(
        "name = '<script>&'\n[chain]\nblock_count = 2\nwitness_kib = [64]\n\
         [[groups]]\nregion = '</pre><img>'\nnode_count = 4",
    );
    assert!(fixture.run_command("run scenario.toml --backend sim --output out").status.success());
    let page = std::fs::read_to_string(fixture.get_path("out/report.html")).unwrap();
    assert!(page.contains("<h1>&lt;script&gt;&amp;</h1>") && page.contains("<svg"));
    for forbidden in ["<script", "<img", "http", "NaN"] {
        assert!(!page.contains(forbidden), "the page contains {forbidden}");
    }
}

#[test]
fn check_fails_without_a_history() {
    let output = Fixture::from_text("").run_command("check temporary");
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("no history-"));
}
