use std::os::unix::fs::symlink;

use tempfile::{TempDir, tempdir};

use super::*;

fn prepared() -> (TempDir, Output) {
    let place = tempdir().unwrap();
    let output = Output::new(&place.path().canonicalize().unwrap().join("out"), 7);
    output.prepare().unwrap();
    (place, output)
}

fn part(output: &Output, text: &str) -> Part {
    let mut draft = output.create_part(".txt").unwrap();
    draft.write_all(text.as_bytes()).unwrap();
    draft.finish().unwrap()
}

/// Each name in the folder, with its text if it is a file.
fn contents(folder: &Path) -> Vec<String> {
    let describe = |entry: fs::DirEntry| {
        format!("{}={}", entry.file_name().display(), fs::read_to_string(entry.path()).unwrap_or_default())
    };
    let mut contents: Vec<_> = fs::read_dir(folder).unwrap().map(Result::unwrap).map(describe).collect();
    contents.sort();
    contents
}

#[test]
fn only_the_parts_of_the_epoch_that_commits_appear_and_zombies_change_nothing() {
    let (place, output) = prepared();
    let (first, second, retried) = (part(&output, "a"), part(&output, "b"), part(&output, "B"));
    output.assemble(1, &[first.clone(), second.clone()]).unwrap();
    output.assemble(2, &[first.clone(), retried]).unwrap();
    output.assemble(1, std::slice::from_ref(&second)).unwrap();
    let mut zombie = output.create_part("").unwrap();
    assert!(!output.target.exists());

    for _ in 0..2 {
        output.publish(2).unwrap();
        output.discard().unwrap();
    }
    zombie.write_all(b"late").unwrap();
    assert!(
        zombie.finish().is_err() && output.create_part("").is_err() && output.assemble(1, &[first, second]).is_err()
    );
    assert_eq!(contents(&output.target), ["_SUCCESS=", "part-00000.txt=a", "part-00001.txt=B"]);
    assert_eq!(contents(place.path()), ["out="]);
}

#[test]
fn a_target_that_is_taken_meanwhile_is_never_replaced() {
    let (_place, output) = prepared();
    output.assemble(1, &[part(&output, "mine")]).unwrap();
    fs::create_dir(&output.target).unwrap();
    fs::write(output.target.join("theirs"), "x").unwrap();
    assert!(output.assemble(2, &[]).unwrap_err().to_string().contains("already exists"));
    assert!(matches!(output.publish(1), Ok(Publication::Taken(why)) if why.contains("its output is in")));
    assert_eq!(contents(&output.target), ["theirs=x"]);
}

#[test]
fn no_path_leads_out_of_an_allowed_place() {
    let root = tempdir().unwrap();
    let root = root.path().canonicalize().unwrap();
    let places = AllowedOutputs::open(&[root.join("allowed")]).unwrap();
    symlink(&root, root.join("allowed/up")).unwrap();
    symlink(root.join("missing"), root.join("allowed/dangling")).unwrap();
    symlink(root.join("allowed"), root.join("alias")).unwrap();
    let admit = |path: &str| places.admit(&format!("{}/{path}", root.display()));

    assert_eq!(Path::new(&admit("alias/new/out/").unwrap()), root.join("allowed/new/out"));
    for path in ["allowed", "allowed2/x", "allowed/../x", "allowed/a/../../x", "allowed/up/x", "allowed/dangling"] {
        assert!(admit(path).is_err(), "{path}");
    }
    let output = Output::new(Path::new(&admit("allowed/later/out").unwrap()), 7);
    symlink(&root, root.join("allowed/later")).unwrap();
    assert!(output.prepare().unwrap_err().to_string().contains("through a link"));
}

#[test]
fn a_node_that_sees_no_staging_folder_does_not_take_the_output_for_published() {
    let (_place, output) = prepared();
    output.assemble(1, &[part(&output, "a")]).unwrap();
    let unmounted = tempdir().unwrap();
    assert_eq!(Output::new(&unmounted.path().join("out"), 7).publish(1), Ok(Publication::NotFound));
    assert_eq!([output.publish(1), output.publish(1)], [Ok(Publication::InPlace), Ok(Publication::InPlace)]);
}

#[test]
fn a_link_that_was_made_despite_its_error_does_not_empty_the_part() {
    let place = tempdir().unwrap();
    let [draft, part] = ["draft", "part"].map(|name| place.path().join(name));
    fs::write(&draft, "rows").unwrap();
    fs::hard_link(&draft, &part).unwrap();
    assert_eq!(link_or_copy(&draft, &part).unwrap_err().kind(), ErrorKind::AlreadyExists);
    assert_eq!(contents(place.path()), ["draft=rows", "part=rows"]);
}
